# A worker that stalls twice in a row gets its healthy peer evicted

Severity: broken promise. Status: fixed.

**How it showed.** A worker woke from a stall, sent one report, and stalled again before its peer had heard it. A second later, that peer was evicted as cut off from it.

**Found by.** The simulation, once groups were [mixed](group-on-one-host-shares-a-mistake.md). Its seed, 9000000205, has since come to mean another run.

**Cause.** One report made a worker count as running for longer than complaints are collected.

**Fix.** A complaint starts anew while either end is late with its report. A first fix only held the complaint back, which still evicted the peer when the second stall ended.

**Test.** `tests/simulation/test_failovers.py::test_a_worker_that_stalls_twice_does_not_get_its_peer_evicted`.

**Cost.** A real cut is [ended later](cut-with-a-stuttering-end.md) if one of its ends keeps stalling for over a quarter of a deadline. Other cuts are still ended within the deadline.
