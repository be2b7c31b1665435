# An eviction is late if the coordinator fails just before it, and no election fits in the rest of the deadline

Severity: broken promise. Status: open.

**How it showed.** With relays, a coordinator that froze 0.75 deadlines into a worker's silence delayed the eviction by a whole election. So it does with a deadline under 5 s, with over 250 workers, for a hung call, if the successor fails too, or if half of the hosts are lost with it.
With a deadline of 2 s, the election alone can make the eviction of the coordinator's own workers late.
An audit also saw one after 15.10 s at a deadline of 15 s, on an overloaded machine, when the coordinator was lost while 100 hosts were starting. That was not traced.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** Only a coordinator can evict, a fifth of the deadline is left, and an election takes 0.8 s at best.

**Fix.** An eviction needs no election any more: [the watchers](../watchers.md) make it, and a host reports its own hung worker. If most hosts or all watchers are lost, the rest [ask etcd](../watchers.md#notices-in-etcd).
It [remains late](../watchers.md#what-is-left) if all watchers are lost with the coordinator when too little of a dead host's deadline is left to show the vacancy in etcd.

**Test.** `tests/simulation/test_notices.py` and `tests/simulation/test_clocks.py` pass, as does `tests/simulation/test_watchers.py::test_a_hung_call_is_reported_within_its_timeout_although_the_coordinator_freezes_just_before`. `tests/simulation/test_known_issues.py::test_a_dead_host_is_evicted_in_time_although_the_coordinator_and_all_watchers_die_just_before` is expected to fail.

**Cost.** Only the event is late, unless the worker has no replica.
