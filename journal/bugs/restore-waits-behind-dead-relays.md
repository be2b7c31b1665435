# After a loss of power, a run with relays went on only after the deadline

Severity: broken promise. Status: fixed.

**How it showed.** Ten of 12 hosts died with etcd. The next layout came after 1.11 s, at a deadline of 1 s.

**Found by.** `make storm`, with seed 1006 on a busy machine.

**Cause.** Behind a dead relay, a dead worker is only silent. So the restore began after 0.8 deadlines, not after 0.4 as for a closed connection, and it took 0.3 s.

**Fix.** The run goes on without such a worker after 0.6 deadlines, by when a live one has found another route. Its eviction comes no sooner, and [still waits for etcd](evictions-need-etcd-in-a-failover.md). A restore that takes over half a deadline would still fail the storm.

**Test.** `tests/simulation/test_watchers.py::test_a_restore_need_not_wait_for_the_evictions_of_hosts_that_died_with_their_relays`
