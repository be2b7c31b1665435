# The history has a gap if the run returns to steps whose mark was deleted

Severity: broken promise. Status: open.

**How it showed.** A spot check failed, and the user deleted the `in-doubt` files to go on. Later the run went back to before those steps, and then returned to a checkpoint after them. `history` lacked the steps in between.

**Found by.** An independent tester of the operator's tools.

**Cause.** The history still has the failure, so going back retracts its steps. The checkpoints go by the files, so they can return.

**Fix.** None. To retract the checkpoints too would let a mistyped `--from-save` destroy work that the user chose to keep. To keep the steps would mix those in doubt with their recomputation.

**Test.** `tests/checkpoint/test_in_doubt.py::test_the_history_has_the_steps_of_a_checkpoint_that_returns_after_its_mark_was_deleted` is expected to fail.

**Cost.** The weights are those of the checkpoint. `verify` fails the run, as it did before it went back.
