# A rebuilt read-only mapping lost its attributes or its class

Severity: wrong answer. Status: fixed.

**How it showed.** A target was a read-only mapping with a constant in it. If its constructor had an option, a sound resume exited 2. If it took keywords, and the loss read a property, a resume with another constant exited 0 with other bits.

**Found by.** An independent tester of [an earlier fix](constant-in-a-read-only-mapping.md).

**Cause.** To compute with the run's value, the mapping was made from its items alone, or replaced by a dictionary. The option fell back to its default. The missing property was taken for a job that raises with the run's value.

**Fix.** The constructor gets a dictionary or keywords, and is used only if it reproduces the original's attributes. Otherwise the attributes are copied, with the new items in those that hold them.
A dictionary remains the last resort, for a mapping that [cannot be copied](constant-that-only-its-host-can-use.md) in any of these ways.

**Test.** `tests/agent/test_data_check.py::test_a_mark_in_a_read_only_mapping_leaves_its_attributes_alone`, `tests/agent/test_data_check.py::test_another_constant_that_only_later_batches_use_is_refused`.

**Cost.** None.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
