# A cut-off coordinator that misses its rival in the store reports healthy workers

Severity: broken promise. Status: open.

**How it showed.** An independent audit cut a coordinator off from etcd and the other hosts, which elected another. It reported their workers as evicted if they lacked the store, or if it had reported a dead half of the workers a second earlier.

**Cause.** Without etcd it [looks for a rival in the store](cut-off-coordinator-evicts-the-healthy.md). A rival that lacks the store leaves no status. And `SelfCheck._rival_due` counts from when half of the workers first went missing, so the answer for the dead half also covers those lost next.

**Fix.** None yet. The second case needs an answer that is later than each worker's own silence. In the first, the coordinator sees just what it would see if those hosts had died.

**Test.** `tests/simulation/test_known_issues.py::test_a_cut_off_coordinator_reports_no_healthy_worker_although_its_rival_lacks_the_store` and the test after it are expected to fail.

**Cost.** False `evicted` events from the cut-off coordinator. The workers train on with the other one.
