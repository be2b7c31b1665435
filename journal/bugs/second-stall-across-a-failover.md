# A worker that stalls twice across a failover gets its healthy peer evicted

Severity: broken promise. Status: fixed.

**How it showed.** A worker woke after 4.4 s, ran for 0.2 s, and stalled again before its peer had heard it. The coordinator died, and the worker woke. The successor evicted the peer after 0.1 s, as cut off from it.

**Found by.** The simulation (seed 10000000035), once groups were [mixed](group-on-one-host-shares-a-mistake.md).

**Cause.** The peer reported a silence of 5 s. The successor knew of neither stall: the first had ended before the failover, and the second was no longer than an election.

**Fix.** That of [a stall that had just ended](successor-takes-a-stall-for-a-cut.md): the roster says when the worker came back.

**Test.** `tests/simulation/test_failovers.py::test_a_worker_that_stalls_twice_does_not_get_its_peer_evicted`, with a failover.

**Cost.** None of its own.
