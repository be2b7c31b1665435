# The history has a gap if the run returns to steps whose mark was deleted

Severity: broken promise. Status: fixed.

**How it showed.** A spot check failed, and the user deleted the `in-doubt` files to go on. Later the run went back to before those steps, and then returned to a checkpoint after them. `history` lacked the steps in between.

**Found by.** An independent tester of the operator's tools.

**Cause.** The history still has the failure, so going back retracts its steps. The checkpoints go by the files, so they can return.

**Fix.** The history and the checkpoints both follow from [the ledger](../ledger.md), and a `failed` event retracts nothing. There is no file to delete any more:
`--from-save STEP --accept-doubt` records the user's choice. The accepted steps stay in the history and bind a recomputation like any others, until `--retract` gives them up.

**Test.** `tests/checkpoint/test_in_doubt.py::test_the_history_has_the_steps_of_a_checkpoint_that_returns_after_its_doubt_was_accepted`.

**Cost.** `verify` fails the run for as long as it has those steps.
