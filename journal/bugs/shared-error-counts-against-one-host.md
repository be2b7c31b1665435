# An error that every host had counted towards the eviction of one of them

Severity: broken promise. Status: fixed.

**How it showed.** In the simulation's seed 22000000037, a host had two transient errors, and an update raised on all hosts. That host was evicted.

**Cause.** Every exception counted towards the three that bar a host.

**Fix.** An exception does not count if a worker that has completed the step had it too, in the same call and step.

**Test.** `tests/coordinator/test_blame.py::test_an_error_that_every_host_had_counts_against_none`

**Cost.** None.
