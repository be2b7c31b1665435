# A one-way cut just before a failover is ended late, if no peer watches the worker

Severity: broken promise. Status: fixed.

**How it showed.** A run's only worker stopped receiving, and the coordinator froze a second later. The eviction came after up to 5.43 s, at a deadline of 5 s.

**Found by.** An independent tester of [another fix](hiccup-at-the-end-of-an-election.md), which did not cause it.

**Cause.** The worker's reports arrive for another second, so the roster lists it as responsive. Its silence then counts from the coordinator's fault.

**Fix.** [A sighting](../watchers.md) goes by the stamp that the worker has echoed, and the watchers have it.

**Test.** `tests/simulation/test_watchers.py::test_a_one_way_cut_of_a_lone_worker_is_ended_in_time_although_the_coordinator_freezes_next`
