# A death is in the history twice if an outdated coordinator reports it first

Severity: broken promise. Status: fixed.

**How it showed.** A host was cut off during a failover. It came back while the others were frozen, won, and reported a dead worker. The others then reported it again, under a newer key.

**Found by.** An independent tester of [the fix for the other order](dead-worker-is-reported-again.md).

**Cause.** A later report with a newer key counts as a new eviction, since the worker may have been back.

**Fix.** An eviction's key is now [the worker's incarnation](../watchers.md), which only its return raises. So every process reports one death under the same key.

**Test.** `tests/simulation/test_watchers.py::test_a_death_is_shown_once_although_an_outdated_coordinator_reports_it_first`
