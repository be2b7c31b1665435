# A dead worker is reported twice if the coordinator dies just after the first report

Severity: broken promise. Status: open.

**How it showed.** There are two `evicted` events for one worker, with no layout between them.

**Cause.** The successor inherits a layout with that worker, and does not know of the first event.

**Fix.** None was attempted. The successor could read the history first.

**Test.** `tests/simulation/test_known_issues.py::test_a_dead_worker_is_reported_once_although_the_coordinator_dies_next` is expected to fail.

**Cost.** Count evictions by worker.
