# A stalled newcomer, or a worker that died with the coordinator, was never evicted

Severity: broken promise. Status: fixed.

**How it showed.** No `evicted` named a newcomer that froze just before a failover, or workers that were all killed together with the coordinator.

**Cause.** A successor learned of workers only from the layouts that surviving workers remembered.

**Fix.** Hosts keep the [roster](../deadline.md#the-roster) of all workers.

**Test.** `tests/simulation/test_failovers.py::test_workers_that_die_with_the_coordinator_are_reported_although_no_worker_knows_of_them`, `tests/simulation/test_failovers.py::test_every_pair_of_faults_keeps_the_promise`, `tests/coordinator/test_deadline.py::test_workers_that_die_with_the_coordinator_are_reported`

**Cost.** Each change of the roster is a message to every host.
