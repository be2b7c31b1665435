# A worker's death is not reported after two unfinished layouts without it

Severity: broken promise. Status: fixed.

**How it showed.** A retry leaves a worker out, and the coordinator dies before that layout stands. So does its successor. When the worker dies, no `evicted` follows, though the last `layout` event lists it. With one such failover it is reported.

**Cause.** The successor takes the unfinished layout for the last one, so its own `Assign` does not name the worker among the suspects.

**Fix.** The [roster](../deadline.md#the-roster) lists every worker, whatever layout it is in.

**Test.** `tests/simulation/test_failovers.py::test_a_worker_that_two_unfinished_layouts_left_out_is_reported_when_it_dies`

**Cost.** None.
