# A failed worker is never reported if all hosts that knew it are away during a failover

Severity: broken promise. Status: open.

**How it showed.** A worker joined while two hosts were cut off. Then the coordinator's host froze, the worker's host was cut off, and the other two came back and took over. The frozen host woke 1.6 deadlines later. The worker was not evicted in the 5 s of its cut.

**Found by.** `make storm`, with seed 0.

**Cause.** A successor learns of workers from its hosts' rosters, and theirs were older than that worker. It ignores a roster that comes over a deadline after its election.

**Fix.** None. We tried taking later rosters for twelve deadlines, which passes the test. We did not keep it: the event is still late, or missing if no such host returns, and an old roster may name workers that have since left on purpose.
Left to try: awaiting the workers of the last layout in the history.

**Test.** `tests/simulation/test_known_issues.py::test_a_worker_is_reported_although_the_only_host_that_knew_of_it_wakes_late` is expected to fail.

**Cost.** One `evicted` event is missing. The run does not wait for that worker. `make storm` can fail on this.
