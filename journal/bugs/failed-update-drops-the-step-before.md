# A refusal in an update lost all unsaved steps

Severity: lost work. Status: fixed.

**How it showed.** A job was refused in the update of step 30, with the advice to add a line and resume. Steps 1 to 29 had not been saved.

**Found by.** An independent tester of the core.

**Cause.** A worker whose update failed dropped its state, and with it the copy of the step before.

**Fix.** It builds its layers anew, and loads that copy. Stages that finished the update then undo it, as after a lost witness. So a refusal saves the step before, and an error in an update is retried without a restore.
A new command no longer interrupts the builders during an undo, which would have lost the only copy.

**Cost.** None without a failure.

**Test.** `tests/simulation/test_single_losses.py::test_an_update_that_is_refused_leaves_the_step_before_to_save`, and `tests/worker/test_trainer.py::test_an_update_that_raises_halfway_is_undone_or_leaves_no_state`.
