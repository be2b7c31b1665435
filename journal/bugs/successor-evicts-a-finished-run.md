# A coordinator that was elected after the run had finished evicted healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** Two seconds after `finished`, 17 of 36 workers were evicted, each as "died while the coordinator changed", and `verify` failed.

**Found by.** `test_a_crowd_of_real_hosts_starts_under_a_capped_coordinator`, once, on a busy machine. The cause is from reading, since the run's logs were not kept.

**Cause.** A host that had missed the end elected a successor. Hosts that had finished were still there, and their heartbeats no longer listed their workers. The successor took that for deaths, before the store had told it of the end. We do not know why that host missed the end.

**Fix.** A host's heartbeat says whether it has finished, and a successor then waits for no worker.

**Cost.** None.

**Test.** `tests/agent/test_crowd.py::test_a_successor_does_not_take_the_workers_of_a_finished_run_for_dead`
