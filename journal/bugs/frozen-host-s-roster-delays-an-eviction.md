# A host that woke during a failover put off other workers' evictions

Severity: broken promise. Status: fixed.

**How it showed.** A dead worker was reported 1.6 s late, after a host that had been frozen for that long reached the new coordinator.

**Found by.** The simulation, once it counted from each worker's own fault in every run (seed 4000000374).

**Cause.** A host's clock leaves out its freezes, so it understated the age of its roster. Its copy was 3 ms newer than the others, and replaced them.

**Fix.** Of copies that are about as new, the one with the greatest age tells the time.

**Test.** `tests/coordinator/test_rendezvous.py::test_the_roster_of_a_host_that_was_frozen_puts_off_no_eviction`

**Cost.** None.
