# `chaos` passed a late eviction, and looked for no false one

Severity: broken promise. Status: fixed.

**How it showed.** A worker was frozen, and 3.5 s later the coordinator's host crashed. The eviction came after the deadline of 5 s, and `chaos` exited 0.

**Found by.** An independent audit.

**Cause.** The check started its clock again at each fault once the coordinator was struck, and took a pause or a layout without the worker for its eviction.

**Fix.** It requires the `evicted` event within the deadline of the worker's own fault, and none for a host that no fault touched. A deadline under 5 s has [an allowance](../details/chaos.md#how-the-promises-are-checked) for [what cannot be fixed](election-outlasts-the-rest-of-a-deadline.md).
That allowance at first replaced the limit on a pause or a new layout, and so let some runs pass that had failed. A second reader found that, and both limits now hold.
The storm and the run of 1,000 workers use this verdict, and every simulated run has [a like check](../../tests/simulation/checks/promise.py).

**Test.** `tests/chaos/test_chaos.py::test_the_default_deadline_counts_from_the_worker_s_own_fault_until_its_eviction`, `tests/chaos/test_chaos.py::test_the_eviction_of_a_healthy_worker_is_found`, `tests/chaos/test_chaos.py::test_an_obstacle_that_never_ends_excuses_no_endless_wait`, `tests/chaos/test_planted.py`, `tests/simulation/test_failovers.py::test_random_runs_are_judged_by_the_faults_themselves`

**Cost.** `chaos` now exits 1 if it meets one of the late evictions that are still known issues.
