# A new host that wins while the others lack etcd can evict their healthy workers

Severity: broken promise. Status: open.

**How it showed.** All six hosts were cut from etcd, and the coordinator was killed. A new host won. It evicted two workers 0.9 s after the cut had healed, and they rejoined 2 s later.

**Found by.** An independent audit, with seed 3919.

**Cause.** Not established. Probably the winner counts the time without a coordinator as their silence, although they could not find it.

**Fix.** None was attempted.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_wins_while_the_run_lacks_etcd_evicts_no_healthy_worker` is expected to fail.

**Cost.** False `evicted` events.
