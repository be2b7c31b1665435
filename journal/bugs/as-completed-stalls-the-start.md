# A hook that collects a pool's tasks with `as_completed` stalled the start

Severity: crash or hang. Status: fixed.

**How it showed.** No step came in 100 s.

**Found by.** An independent tester of [the fix](pool-s-task-runs-in-the-trial.md). No release had this bug.

**Cause.** In the confined trials a task stayed pending until its result was asked for.

**Fix.** It counts as done from the start.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
