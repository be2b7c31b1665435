# A pool's task that nobody waited for delayed every start by minutes

Severity: crash or hang. Status: fixed.

**How it showed.** A hook handed 5 s of work to a `ProcessPoolExecutor` every 1,000 updates. No step came in 150 s.

**Found by.** An independent tester of [the fix](process-pool-stalls-the-start.md). No release had this bug.

**Cause.** The confined trials ran each task as it was submitted.

**Fix.** They run it only when its result is asked for.

**Test.** `tests/preflight/test_other_layers.py::test_a_confined_trial_runs_no_task_that_nobody_waits_for`.

**Cost.** None.
