# A hook that collects a pool's tasks with `as_completed` stalled the start

Severity: crash or hang. Status: fixed.

**How it showed.** No step came in 100 s.

**Found by.** An independent tester of [the fix](pool-s-task-runs-in-the-trial.md). No release had this bug.

**Cause.** In the confined trials a task stayed pending until its result was asked for.

**Fix.** It counts as done from the start.

**Test.** `tests/preflight/test_other_layers.py::test_a_confined_trial_may_collect_a_pool_s_tasks_as_they_complete`.

**Cost.** None.
