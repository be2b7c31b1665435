# A cut-off coordinator that misses its rival in the store reports healthy workers

Severity: broken promise. Status: cannot be fixed.

**How it showed.** An independent audit cut a coordinator off from etcd and the other hosts, which elected another. It reported their workers as evicted if they lacked the store, or if it had reported a dead half of the workers a second earlier.

**Found by.** An independent audit.

**Cause.** Without etcd it [looks for a rival in the store](cut-off-coordinator-evicts-the-healthy.md). A rival that lacks the store leaves no status. And the wait for a rival counted from when half of the workers first went missing, so the answer for the dead half also covered those lost next.

**Fix.** The second case is fixed: the store's answer must be later than each worker's own silence by the time that a rival needs.
The first cannot be. The coordinator hears neither those hosts nor etcd, and finds no other status, just as if the hosts had died while etcd was away. Then it must report them.
We had it withhold those events before, and an audit found the dead half never reported.
An independent reader has checked this argument.

**Test.** `tests/simulation/test_failovers.py::test_a_cut_off_coordinator_reports_no_healthy_worker_although_it_has_just_found_no_rival` passes. `tests/simulation/test_known_issues.py::test_a_cut_off_coordinator_reports_no_healthy_worker_although_its_rival_lacks_the_store` is expected to fail.

**Cost.** False `evicted` events from the cut-off coordinator. The workers train on with the other one.
