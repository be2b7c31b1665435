# The death of a barred worker could have no event

Severity: broken promise. Status: fixed.

**How it showed.** A worker was evicted for its errors, and stayed alive without a place. When it died five seconds later, no `evicted` event came. `bbf2f81a` has the same rule.

**Found by.** The simulation, with seed 43000000578.

**Cause.** The layout after its first event came before its next report. So it still counted as announced, and only another layout would have ended that.

**Fix.** Its next report ends it.

**Test.** `tests/simulation/test_regressions.py::test_a_barred_worker_that_dies_later_gets_another_event`.
