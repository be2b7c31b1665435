# A full etcd stopped the run in silence

Severity: lost work. Status: fixed.

**How it showed.** Once the coordinator was lost, nothing trained, nothing warned, and SIGTERM saved nothing.

**Found by.** An independent audit.

**Cause.** An etcd at its quota answers reads and renews leases. Only a failed read counted as an outage.

**Fix.** A host whose election is overdue, and the coordinator five times in each deadline, try a write that changes nothing (`Etcd.check_writable`). If that fails for any reason, etcd counts as away.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone`, `tests/agent/test_stopping.py::test_a_coordinator_that_cannot_be_replaced_checkpoints_before_it_leaves`.
