# `status` calls a run dead that was killed just after `finished`

Severity: broken promise. Status: fixed.

**How it showed.** On a flaky S3, all hosts were killed within 0.1 s of `finished`. `status` said `dead`, with step 550 of 550 saved.

**Found by.** An independent audit, with seed 3918.

**Cause.** Hosts show `finished` without waiting for the store to take the last status.

**Fix.** `status` calls a silent run finished if its last step is saved and evaluated, and no step is in doubt.

**Test.** `tests/observe/test_status.py::test_a_run_that_was_killed_before_its_last_status_is_finished_all_the_same`.

**Cost.** None.
