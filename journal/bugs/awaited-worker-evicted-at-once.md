# A new coordinator evicts an awaited worker at once in a large run, or before a restore

Severity: broken promise. Status: fixed.

**How it showed.** A healthy worker that the last coordinator was still waiting for is evicted as soon as the layout's own workers have reported. In a small run with a whole state it gets 0.7 s.

**Cause.** On those two paths, `CommitProtocol._after_quiesce` gives up on all awaited workers.

**Fix.** Every awaited worker has its own deadline from the [roster](../deadline.md#the-roster), on every path.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_successor_gives_time_to_a_worker_that_its_predecessor_still_awaited`

**Cost.** A restore, or a large run's layout, waits until the missing workers are evicted: up to 0.8 deadlines in place of about 0.5.
