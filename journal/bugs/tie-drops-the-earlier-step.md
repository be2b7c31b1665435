# A stop just after a tie saves nothing, if the coordinator has seen the tie

Severity: lost work. Status: open. It is no regression: its test fails in the same way at bbf2f81a.

**How it showed.** Two replicas differed about update 5. The stop that followed lost all steps since the last checkpoint, although both had a copy of step 4.

**Found by.** An independent tester of the core.

**Cause.** The coordinator has both sides drop all state, and goes back to a checkpoint.

**Fix.** In part. A tie in the last step of a stop is undone, and the step before is saved. So it is without a coordinator. A stop that comes after the tie still loses the steps.
Keeping the copy for a stop would help only until the first update after the restore. Going back to the copy would spare the restore, but the ties rely on it: each side must reproduce the history, which can show the wrong one without a third machine.
We tried to undo the first tie of each step, and to restore only at the second. That passed this bug's test, but 13 of 465 cases of the tests for ties failed, and in one a sound job ended with "again and again": the extra attempt counts against the job.
It would also only have moved the loss to the second tie. What is left is to keep the copy through the restore, and to teach the stop about a state that is later than the live one.

**Cost.** The steps are computed again.

**Test.** `tests/simulation/test_emergency.py::test_a_stop_just_after_a_tie_that_the_coordinator_has_seen_saves_the_step_before` is expected to fail.
`test_a_tie_in_the_last_step_of_a_stop_saves_the_step_before_if_it_has_a_copy` passes. The first now waits until the coordinator has seen the tie, since it could else be the second case.
