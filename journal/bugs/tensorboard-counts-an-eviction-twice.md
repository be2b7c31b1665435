# TensorBoard counted an eviction twice after a failover

Severity: broken promise. Status: fixed.

**How it showed.** Five workers were killed, each just before the coordinator. `history` showed 5 evictions, and `membership/evictions` ended at 7.

**Found by.** An independent tester of the fixes for evictions.

**Cause.** A successor [records an eviction again](../deadline.md#once) if it may not have been written. Every reader dropped such repeats, except this one.

**Fix.** It drops them too. Each file's header has the keys of the last 1,000 evictions, so that any writer can continue.

**Test.** `tests/observe/test_tensorboard.py::test_an_eviction_that_two_coordinators_have_recorded_counts_once`.

**Cost.** Some 50 bytes for each of those evictions in each file.
