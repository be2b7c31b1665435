# A frozen host that is stopped as it wakes is dismissed with the last copy of its layers

Severity: lost work. Status: fixed.

**How it showed.** The run was paused for a frozen host, which then got SIGTERM and SIGCONT. In 2 of 7 runs it exited at once, and the run restored step 0.

**Found by.** An independent tester of the core.

**Cause.** An evicted worker that was leaving got `Shutdown` if one report did not allow its return. The first report after a freeze has an old stamp.

**Fix.** During a quiesce, a worker with unsaved state gets `Probe` instead, and returns with its next report.

**Test.** `tests/simulation/test_last_holders.py::test_a_frozen_worker_that_is_stopped_as_it_wakes_saves`.

**Cost.** If its reports stay old, such a worker waits until the quiesce ends, or for its `--stop-timeout`.
