# If etcd is away in a failover, evictions are late

Severity: broken promise. Status: open.

**How it showed.** With neither a coordinator nor etcd, a frozen worker is not evicted. If etcd went away just after an election, the winner also evicted the healthy workers that could not find it.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** Hosts elect and find a coordinator only through etcd.

**Fix.** While most hosts answer, [the watchers](../watchers.md) evict without etcd. Otherwise a coordinator asks the store. It [remains late](../watchers.md#what-is-left) if most hosts are lost in the same moment as etcd, or half of them while the store is away too, or shows a rival that has died since.

**Why no fix can be right in both cases.** Take three hosts. In one run, two of them and etcd lose power. In another, one cut parts the coordinator and the store from those two and etcd, which elect a rival and train on.
From then on the coordinator gets no packet from any of them in either run, and the store gets no write. So it does the same in both, but an event is due in the first and false in the second.
If the processes are only frozen, their kernels still accept connections, which a plain cut would not. But a proxy in front of a cut accepts them too, so that shows nothing either, and we did not build on it.

**Test.** `tests/simulation/test_watchers.py::test_a_frozen_worker_is_evicted_although_the_coordinator_died_while_etcd_is_away` and `tests/simulation/test_failovers.py::test_dead_hosts_are_reported_without_etcd_if_the_store_shows_no_rival` pass. `tests/simulation/test_known_issues.py::test_most_hosts_are_reported_although_etcd_is_lost_in_the_same_moment` and the three tests after it are expected to fail.

**Cost.** The events wait until etcd is back. A live coordinator trains on meanwhile, and names the workers in a warning within the deadline. The event must be [late or false](late-or-false-evictions.md).
