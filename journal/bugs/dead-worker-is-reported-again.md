# A dead worker is reported again by a coordinator that had missed its eviction

Severity: broken promise. Status: open.

**How it showed.** A worker crashed and was evicted. Within a second the coordinator froze or was cut off, and the other workers failed. A host that had been cut off took over, and reported the same worker under another key.

**Found by.** `make storm`, with seeds 0 and 1.

**Cause.** The first report was not yet in the store. Two reports count as one only if the later coordinator has the earlier one's roster.

**Fix.** None was attempted. Left to try: a key that does not depend on the coordinator. The storm's check takes the second report for one of a healthy worker, since its host has been restarted by then.

**Test.** `tests/simulation/test_known_issues.py::test_a_dead_worker_is_reported_once_although_a_later_coordinator_had_missed_that` is expected to fail.

**Cost.** One more `evicted` event. `make storm` fails.
