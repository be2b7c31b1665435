# Two stalls around a failover got a healthy peer evicted as cut off

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host froze for 0.6 deadlines, ran for 0.2 s, and froze again. The new coordinator evicted a healthy worker as cut off from that host's.

**Found by.** The simulation, with seed 2553 at 2de5588b.

**Cause.** No ping was due while the host ran, so its peer had missed it throughout. The new coordinator had not seen the first stall, and took the silence for a cut. It would not have charged either end, but the eviction itself lacked that test.

**Fix.** A cut falls due only if it could be charged: both ends report on time, and have done so for a fifth of a deadline, unless the last coordinator had charged one.

**Test.** `tests/simulation/test_watchers.py::test_a_host_that_stalls_twice_around_a_failover_is_not_taken_for_a_cut`
