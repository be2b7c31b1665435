# A restart of the coordinator's host cost frozen workers their unsaved steps

Severity: lost work. Status: fixed.

**How it showed.** The only workers froze for 20 s and were evicted. The coordinator's host was then stopped or killed, and started again. It made a new launch at once, and the woken workers began again from the last checkpoint.

**Found by.** An independent tester of the core.

**Cause.** The status had only the live workers' addresses, so the starting host knocked on no frozen worker's port. And a status of "stopped" ended its search before any knock.

**Fix.** The status also has the addresses of silent workers with unsaved steps. After a stop that left unsaved steps, a starting host waits its [twelve deadlines](frozen-cluster-loses-the-run.md) for as long as one of those ports accepts.

**Cost.** A restart beside such a worker takes twelve deadlines if that stays frozen.

**Test.** `tests/agent/test_frozen_holders.py`
