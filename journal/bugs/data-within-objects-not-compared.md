# A resume on other data was accepted if the data was within objects

Severity: wrong answer. Status: fixed.

**How it showed.** The inputs were dataclasses. With 176 of 192 of them replaced, the resume trained on.

**Cause.** Such an object, like a sparse tensor, was hashed by the name of its type.

**Fix.** A batch's hash covers what `pickle` would store of an object, and sparse and nested tensors. A path within an object counts by its last part. Types that cannot be read are named in a warning. Steps that an older version recorded are compared in the old way.

**Test.** `tests/data/test_start.py::test_data_within_objects_is_compared`, `tests/agent/test_data_check.py::test_a_history_that_hashed_objects_by_their_type_still_matches`

**Cost.** Hashing those objects. If they refer to more than 256 MiB, or change from load to load, the run warns and leaves them out.

**What an independent audit found.** Two sound kinds of batch differed between workers. One refers to a cache that grows as examples are read: two loads in a row agreed, so the trial missed it. The trial now loads all its micro-batches before it loads any again. The other has a dictionary whose keys are objects, which were hashed by their text, and so by their addresses. Tests: `tests/agent/test_data_check.py::test_a_cache_that_the_batches_refer_to_is_not_hashed`, `tests/data/test_start.py::test_a_key_within_an_object_counts_by_its_contents_and_not_by_its_address`. [A third kind has its own entry](process-id-in-a-batch.md).

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
