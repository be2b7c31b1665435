# A coordinator that was paused again and again kept its leadership, and evicted late

Severity: broken promise. Status: fixed.

**How it showed.** It ran for 30 ms in every 1.2 s, and evicted a frozen worker after 10 s at a deadline of 5 s.

**Cause.** It was never silent for long enough to be replaced, and its clock leaves out most of each pause.

**Fix.** It steps down at the second pause that workers have witnessed. Its roster counts the pauses. [Single pauses](pause-of-the-coordinator-delays-an-eviction.md) needed more.

**Test.** `tests/simulation/test_failovers.py::test_every_pair_of_faults_keeps_the_promise`, `tests/coordinator/test_deadline.py::test_a_frozen_worker_s_deadline_outlives_the_coordinator`

**Cost.** One failover.
