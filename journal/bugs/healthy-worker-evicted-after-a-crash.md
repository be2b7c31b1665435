# After a coordinator's crash, a worker was evicted for under a second of silence

Severity: broken promise. Status: fixed.

**How it showed.** At a deadline of 10 s, a call that held the GIL for 3 s got its worker evicted if the coordinator was killed just then.

**Cause.** After a crash, the successor evicted whoever was missing when it had gathered the others.

**Fix.** It goes on without them, and evicts each at its own deadline from the [roster](../deadline.md#the-roster).

**Test.** `tests/coordinator/test_deadline.py::test_a_hiccup_during_a_failover_evicts_nobody`

**Cost.** The workers of a host that dies with its coordinator are reported after 0.8 deadlines, in place of about 1 s. Training does not wait for that if they had replicas.
