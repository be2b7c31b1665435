# If etcd is away in a failover, evictions are late

Severity: broken promise. Status: open.

**How it showed.** With neither a coordinator nor etcd, a frozen worker is not evicted. If etcd went away just after an election, the winner also evicted the healthy workers that could not find it.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** Hosts elect and find a coordinator only through etcd.

**Fix.** The false evictions are fixed: the winner withholds them until etcd is back. It now does so only if etcd went away before every host could have found it, which takes 0.7 s, or in a large run.
The other late ones [cannot be fixed without a second quorum](../deadline.md#what-is-left), since a host cannot tell a dead coordinator from its own cut.

**Left to try.** The argument holds if most hosts are lost too. Otherwise a majority of the last roster's hosts could be that second quorum, and agree on an eviction without etcd.

**Test.** `tests/simulation/test_failovers.py::test_no_healthy_worker_is_evicted_if_etcd_goes_away_just_after_an_election` and `test_a_dead_host_is_reported_although_etcd_goes_away_once_all_could_have_found_the_winner` pass. `tests/simulation/test_known_issues.py::test_a_frozen_worker_is_evicted_although_the_coordinator_died_while_etcd_is_away` is expected to fail, and so is `test_most_hosts_are_evicted_in_time_although_etcd_is_lost_with_them`: to [lose most workers and etcd at once](cut-off-coordinator-evicts-the-healthy.md) delays the events to 1.6 deadlines.
Four more expected failures there, from `test_a_dead_host_is_reported_although_most_hosts_and_etcd_are_lost_next` on, show the three cases that the `unreported` check excuses, and a rival that has died. These are the price of that fix.
`tests/simulation/test_failovers.py::test_a_dead_host_is_reported_although_etcd_goes_away_at_the_winner_s_first_layout` is expected to fail too: that layout can come just as the 0.7 s end.

**Cost.** Time, until etcd is back.
