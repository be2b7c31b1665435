# A new worker that freezes is evicted late if its last report is delayed

Severity: broken promise. Status: fixed.

**How it showed.** A worker reported twice before it had heard the coordinator, and froze. The network delivered the second report 1.8 s late, and the eviction missed the deadline.

**Found by.** The simulation, in seed 9000000180.

**Cause.** A report's age is known from the coordinator's stamp that it echoes. A new worker has none, so its report counted as fresh.

**Fix.** Such a report is dated from the one before, by how much longer the worker says it has waited for the coordinator.

**Test.** `tests/coordinator/test_blame.py::test_a_delayed_report_of_a_worker_that_has_no_stamp_yet_does_not_put_off_its_eviction`.

**Cost.** None.
