# A cut is never ended while one of its ends keeps stalling

Severity: crash or hang. Status: fixed.

**How it showed.** One of three workers ran for 0.35 s after each stall of 1.5 s, and was then cut off from a peer. Nobody was evicted, and the run made no step for 35 s.

**Found by.** An independent tester of the core.

**Cause.** Since [an earlier fix](second-stall-looks-like-a-cut.md), each stall started the complaint anew.

**Fix.** A complaint that has been restarted three times is due, and the end that is late is evicted. The same faults now cost 8 s.

**Test.** `tests/simulation/test_failovers.py::test_a_cut_is_ended_although_one_end_keeps_stalling`.

**Cost.** Such a cut is ended after three more stalls, which can take longer than the deadline. If each stall is so long that the worker is suspected, each new layout ends the complaint. The run then goes on between the stalls, and may evict nobody.
