# If etcd is away in a failover, evictions are late or false

Severity: broken promise. Status: open.

**How it showed.** With neither a coordinator nor etcd, a frozen worker is not evicted. If etcd goes away just after an election, the winner evicts the healthy workers that cannot find it.

**Cause.** Hosts elect and find a coordinator only through etcd.

**Fix.** None was attempted. It would take a succession that needs no etcd.

**Test.** `tests/simulation/test_known_issues.py::test_a_frozen_worker_is_evicted_although_the_coordinator_died_while_etcd_is_away`, `tests/simulation/test_known_issues.py::test_no_healthy_worker_is_evicted_if_etcd_goes_away_just_after_an_election` are expected to fail.

**Cost.** Time, until etcd is back.
