# After a refused --from-save, `status` said that a finished run was at step 0

Severity: broken promise. Status: fixed.

**How it showed.** A run finished at step 60. `--from-save 40` with an edited job was refused. After a plain resume, `status` showed step 0 and no loss, and `/metrics` lacked the gradient norm and the held-out loss.

**Found by.** An independent tester of the operator's tools.

**Cause.** Both hid all results beyond the last going back, although its checkpoints counted again.

**Fix.** `status` shows the results up to the newest checkpoint. The dashboard shows its last results again when the run resumes from their step.

**Test.** `tests/observe/test_going_back.py::test_the_results_are_shown_again_after_a_going_back_that_was_refused`.

**Cost.** None.
