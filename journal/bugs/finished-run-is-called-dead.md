# `status` calls a run dead that was killed just after `finished`

Severity: broken promise. Status: open.

**How it showed.** On a flaky S3, all hosts were killed within 0.1 s of `finished`. `status` said `dead`, with step 550 of 550 saved.

**Found by.** An independent audit, with seed 3918.

**Cause.** Not established. Probably `finished` is shown before the store has the last status.

**Fix.** None was attempted. `status` could go by the history and the last checkpoint.

**Test.** `tests/observe/test_status.py::test_a_run_that_was_killed_before_its_last_status_is_finished_all_the_same` is expected to fail.

**Cost.** Nothing is lost.
