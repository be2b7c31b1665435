# After a short pause the coordinator waited for etcd, and an eviction was late

Severity: broken promise. Status: fixed.

**How it showed.** etcd stalled, and the coordinator was paused for 0.6 s just before an eviction. That came after 5.36 s, at a deadline of 5 s.

**Found by.** An independent tester of [the fix](replaced-coordinator-reports-on-waking.md). No release had this bug.

**Cause.** The new request after such a pause had the usual timeout of a second.

**Fix.** It only reads, with a timeout of a fiftieth of the deadline.

**Test.** `tests/coordinator/test_rendezvous.py::test_after_a_short_pause_a_due_eviction_does_not_wait_for_etcd`.

**Cost.** With a slower etcd, a replaced coordinator may report the eviction too, under the same key.
