# A new coordinator evicts an awaited worker at once in a large run, or before a restore

Severity: broken promise. Status: open.

**How it showed.** A healthy worker that the last coordinator was still waiting for is evicted as soon as the layout's own workers have reported. In a small run with a whole state it gets 0.7 s.

**Cause.** On those two paths, `CommitProtocol._after_quiesce` gives up on all awaited workers.

**Fix.** None was attempted. They should get the same wait on every path.

**Test.** `tests/coordinator/test_known_issues.py::test_a_successor_gives_time_to_a_worker_that_its_predecessor_still_awaited` is expected to fail.

**Cost.** A false `evicted` event. The worker may return at once.
