# A worker that was killed during its hand-over was never evicted

Severity: broken promise. Status: fixed.

**How it showed.** A host got SIGTERM, and was killed 0.9 s later, just after the coordinator. Its worker was in the layout, and no event ever named it.

**Found by.** `make storm`, with seed 1003.

**Cause.** A worker left the table of sightings as soon as it asked to leave. A live coordinator also dismissed a leaver that had fallen silent.

**Fix.** A leaver is watched like any other worker until it is dismissed, and a silent one is not dismissed.

**Test.** `tests/simulation/test_watchers.py::test_a_leaving_worker_that_dies_with_the_coordinator_before_its_hand_over_is_evicted`
