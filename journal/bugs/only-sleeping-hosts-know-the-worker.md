# A failed worker is never reported if all hosts that knew it are away during a failover

Severity: broken promise. Status: fixed.

**How it showed.** A worker joined while two hosts were cut off. Then the coordinator's host froze, the worker's host was cut off, and the other two came back and took over. The frozen host woke 1.6 deadlines later. The worker was not evicted in the 5 s of its cut.

**Found by.** `make storm`, with seed 0.

**Cause.** A successor learns of workers from its hosts' rosters, and theirs were older than that worker. It ignores a roster that comes over a deadline after its election.

**Fix.** [Tables of sightings](../watchers.md) are merged whenever a host brings one. They remember for 60 deadlines who has left or was evicted, so an old table names nobody wrongly. Nobody can report the worker before a host that knows of it is back.

**Test.** `tests/simulation/test_watchers.py::test_a_worker_is_reported_although_the_only_host_that_knew_of_it_wakes_late`
