# The loss of all relays at once evicts healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** On 497 hosts, the coordinator and all 16 relays were lost together. 391 healthy workers were evicted, most hosts showed the evictions late, after up to 9.7 s, and the next step came after 16 s. No saved step was lost.
In the simulation, the loss of the relays alone brings a false or a late event among 100 hosts at half speed, and at times among 60.

**Found by.** Our own simulation, and an independent tester on a cluster, at `d14d9341`.

**Cause.** It takes 1.7 s to know that all relays are mute, 1.1 s to appoint and list new ones, and 1.3 to 2.5 s until all hosts have asked etcd. Meanwhile they may dial the coordinator only in turns (agent/following/routes.py). Evictions come at 4 s.

**Fix.** The hosts behind a relay know each other, and the eldest survivor stands in for it, with no coordinator and no etcd. No judge reports a silence while such hosts may still be on their way. [stand-ins.md](../stand-ins.md) has the design and its figures.

**Cost.** Two idle connections for each host. If a stand-in is slow to get through, the lost workers' events are late by as much.

**Test.** `tests/simulation/relayed/test_hard_faults.py::test_no_healthy_worker_is_evicted_although_the_coordinator_and_all_relays_are_lost`, `tests/simulation/relayed/test_hard_faults.py::test_a_large_run_outlives_a_hard_fault` and `tests/simulation/relayed/test_hard_faults.py::test_hosts_whose_stand_in_is_slow_to_get_through_are_not_evicted`. `make simulate-hard` has 1,000 hosts.
