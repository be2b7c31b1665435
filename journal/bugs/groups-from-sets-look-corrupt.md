# Replicas were evicted as corrupt if the optimizer's groups were made from sets

Severity: crash or hang. Status: fixed.

**How it showed.** A parameter got its first gradient at step 11, and replicas with equal tensors then had different hashes.

**Cause.** The order of `optimizer.state` was hashed, and followed the order of the sets.

**Fix.** Revision 2 records in which update each key arrived. Keys that arrived together are put back in the order of the worker's own groups.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_late_parameter_gives_the_same_hashes_in_any_order_of_the_groups`

**Cost.** A run of revision 1 keeps its hashes, and so this fault.
