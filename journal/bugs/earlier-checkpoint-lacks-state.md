# An earlier version's checkpoint resumes without what its optimizer had frozen, or kept in a small helper

Severity: wrong answer. Status: fixed.

**How it showed.** By reading, and in a test. A job whose optimizer calls `requires_grad_` was resumed from a checkpoint from before those fixes. It went on with the flags that it began with, and nothing was reported.

**Found by.** The author of the fixes for [frozen parameters](requires-grad-not-saved.md) and [held state](held-state-lost-at-resume.md).

**Cause.** Such a checkpoint has no trace of that state.

**Tried first.** In part. If the run resumes from such a checkpoint, the preflight takes a miniature of every layer's optimizer to that step, [by way of the counts at which it may act](optimizer-state-in-a-global.md).
It resumes a second one without that state, and takes both to the job's end. If a weight or a flag then differs, the resume is refused. Restoring the miniature's flags was rejected: the real ones may depend on the gradients.

What is left is state that only the real gradients or sizes changed. Only training again from step 0 could tell that. The trial is also missed if the store cannot be read during the preflight, unless the checkpoint is one of fae5830's and the store was missing from the start.

No check during the run can help. A run that froze a parameter in its last update and one that did not can have written the same checkpoint, and the history has hashes only of what was saved.
Every worker and checker starts from that checkpoint, so they agree. To stop at the first later change of such state would stop sound runs, and miss a freeze that happens only once.

**Fix.** A checkpoint from before all attributes were saved is refused for a plain resume of the job's own optimizer, without any trial. The message names `--init-from`, which takes all that the checkpoint has.

**Test.** `test_a_checkpoint_that_may_lack_state_is_refused_and_can_be_forked` in `tests/golden/test_own_optimizers.py`.
