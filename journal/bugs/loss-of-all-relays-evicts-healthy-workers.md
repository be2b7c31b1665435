# The loss of all relays at once evicts healthy workers

Severity: broken promise. Status: open.

**How it showed.** On 497 hosts, the coordinator and all 16 relays were lost together. 391 healthy workers were evicted, most hosts showed the evictions late, after up to 9.7 s, and the next step came after 16 s. No saved step was lost.
In the simulation, the loss of the relays alone brings a false or a late event among 100 hosts at half speed, and at times among 60.

**Found by.** Our own simulation, and an independent tester on a cluster, at `d14d9341`.

**Cause.** It takes 1.7 s to know that all relays are mute, 1.1 s to appoint and list new ones, and 1.3 to 2.5 s until all hosts have asked etcd. Meanwhile they may dial the coordinator only in turns (agent/following/routes.py). Evictions come at 4 s.

**Fix.** In part. The first relays are the first hosts to arrive, which may be one rack, so one in each deadline gives way to a host that is drawn by hash. [Four other options were rejected](../faults-at-size.md#relays-in-one-rack).
Left to try: choose the first relays from different racks (`Relays.review`), and list their successors in advance, so that an orphan need not ask etcd.

**Test.** `tests/simulation/relayed/test_open_crowds.py::test_no_healthy_worker_is_evicted_although_the_coordinator_and_all_relays_are_lost` is expected to fail.
