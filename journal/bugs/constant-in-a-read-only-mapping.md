# Another constant went unnoticed within a read-only mapping

Severity: wrong answer. Status: fixed.

**How it showed.** A run began with the weight 2 in a mapping like `frozendict`, and was resumed with 3. It exited 0 with other bits.

**Found by.** An independent tester of [an earlier fix](other-constant-taken-for-a-mark.md).

**Cause.** The run's value could not be assigned in a copy of the mapping, so the process computed its own twice.

**Fix.** Such a mapping is made anew, or else replaced by a dictionary.

**Test.** `tests/agent/test_data_check.py::test_another_constant_that_only_later_batches_use_is_refused`.

**Cost.** None.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
