# A stop just after a tie saves nothing, if the coordinator has seen the tie

Severity: lost work. Status: fixed.

**How it showed.** Two replicas differed about update 5. The stop that followed lost all steps since the last checkpoint, although both had a copy of step 4.

**Found by.** An independent tester of the core.

**Cause.** The coordinator has both sides drop all state, and goes back to a checkpoint.

**Fix.** A tie in the last step of a stop is undone, and the step before is saved. For a stop that comes later, each worker sets its copy aside when it drops its state or loads an earlier one, and keeps it until the run has regained that step.
The stop's first quiesce shows whether those copies make a whole state that the history has. If so, the workers load them, and the stop saves as usual. That serves after any restore, and needs no memory of the coordinator's.

The tie itself still goes back to a checkpoint, since each side must reproduce the history, which can show the wrong one without a third machine.
We had tried to undo the first tie of each step, and to restore only at the second. 13 of 465 cases of the tests for ties failed, and it would only have moved the loss to the second tie.

**What remains.** A copy is not set aside if it is in memory, as on a GPU or without room in `TMPDIR`, since the restore may need that memory. It lacks frozen weights, so it serves such layers only once the restore has loaded them again. The steps are then computed again.

**Cost.** One more copy of a stage in `TMPDIR`, until the steps are regained.

**Test.** `tests/simulation/test_emergency.py::test_a_stop_just_after_a_tie_that_the_coordinator_has_seen_saves_the_step_before`, the test after it, and `tests/worker/test_trainer.py::test_a_dropped_state_s_copy_can_be_loaded_for_a_stop`.
