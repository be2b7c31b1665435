# A new host that wins while the others lack etcd can evict their healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** All six hosts were cut from etcd, and the coordinator was killed. A new host won. It evicted two workers 0.9 s after the cut had healed, and they rejoined 2 s later.

**Found by.** An independent audit, with seed 3919.

**Cause.** After a long time without a coordinator, workers got 0.3 deadlines to report, counted from the election. A newcomer can win while none of them can find it yet.

**Fix.** That time counts from when the first of the run's hosts has found the winner (`coordinator/rendezvous.py`). If the winner is one of those hosts, nothing changes.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_wins_while_the_run_lacks_etcd_evicts_no_healthy_worker`

**Cost.** Under such a winner, a dead worker is evicted up to 0.3 deadlines later. A host that gets etcd back much later than the others is cut off from the run meanwhile, and is still evicted.
