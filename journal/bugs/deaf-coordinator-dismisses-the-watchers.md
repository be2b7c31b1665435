# A coordinator that could only send dismissed the watchers

Severity: broken promise. Status: fixed.

**How it showed.** When nothing reached the coordinator's host any more, its worker was evicted after 1.4 s, at a deadline of 1 s. `chaos` allows that much for a failover, so no check failed.

**Found by.** Reading the late evictions of `make storm`, five of which had that fault.

**Cause.** The coordinator replaced the watchers that it no longer heard, and that news still got out. Its successor then had to appoint them anew.

**Fix.** A coordinator that misses half of its workers replaces no watcher.

**Test.** `tests/simulation/test_watchers.py::test_a_coordinator_that_hears_nobody_dismisses_no_watcher`
