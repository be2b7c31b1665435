# A cut-off coordinator that misses its rival in the store reports healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** An independent audit cut a coordinator off from etcd and the other hosts, which elected another. It reported their workers as evicted if they lacked the store, or if it had reported a dead half of the workers a second earlier.

**Found by.** An independent audit.

**Cause.** Without etcd it [looks for a rival in the store](cut-off-coordinator-evicts-the-healthy.md). A rival that lacks the store leaves no status. And the wait for a rival counted from when half of the workers first went missing, so the answer for the dead half also covered those lost next.

**Fix.** A coordinator that has lost etcd and most workers together no longer asks the store, and reports nobody. It sees the same when they have died, so it must be late or false, and we chose late.
Otherwise it still asks, and the store's answer must be later than each worker's own silence by the time that a rival needs.

**Test.** `tests/simulation/test_watchers.py::test_a_cut_off_coordinator_reports_no_healthy_worker_although_its_rival_lacks_the_store`, `tests/simulation/test_failovers.py::test_a_cut_off_coordinator_reports_no_healthy_worker_although_it_has_just_found_no_rival`

**Cost.** [A majority that dies with etcd is reported only once etcd is back](evictions-need-etcd-in-a-failover.md). Each side still reports the other if one lacks etcd and the other the store, and the split is even or came apart from the loss of etcd.
