# A busy coordinator evicts workers whose reports it has yet to read

Severity: broken promise. Status: fixed.

**How it showed.** With 1,000 workers, 485 healthy ones were evicted in one instant, 5.3 s after the coordinator's crash. The reason given was that no command reached them.

**Found by.** `make storm-scale`.

**Cause.** A failover at that size costs the successor about 3 s of processor time, and it had a third of a core. It read at most 256 messages in each turn of its loop, and checked the timeouts before it read.
Time spent computing or waiting for a core counts against the workers, so their answers were overdue while they waited in its own queue. We inferred this from the code and from samples of the run's second failover.

**Fix.** After a long turn, or with a backlog, the coordinator first catches up, for at most two deadlines, and then checks the timeouts (`Dispatcher.tick`). For a round trip after a backlog, its length does not count as any worker's silence (`coordinator/backlog.py`). The watchers evict the dead meanwhile.

**Test.** `test_a_busy_coordinator_reads_the_waiting_reports_before_it_evicts` and `test_a_starved_coordinator_blames_no_worker_for_its_own_late_answers` in `tests/coordinator/test_large_runs.py`.
