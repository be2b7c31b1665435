# A frozen coordinator was never replaced if it had the last port of `--ports`

Severity: crash or hang. Status: fixed.

**How it showed.** A run on one host made no more steps, and had no event.

**Found by.** An independent tester of recorded clusters.

**Cause.** The documented size of the range has room for one coordinator, and each candidate needs a port before it stands.

**Fix.** A candidate that finds no port tells its host. A host that has long heard no coordinator then kills its own.

**Cost.** Such a failover takes half a second longer than one with a spare port.

**Test.** `tests/coordinator/test_stalls.py::test_a_frozen_coordinator_is_replaced_although_it_has_the_last_port`
