# An earlier version's checkpoint resumes without what its optimizer had frozen, or kept in a small helper

Severity: wrong answer. Status: open.

**How it showed.** By reading, and in a test. A job whose optimizer calls `requires_grad_` was resumed from a checkpoint from before those fixes. It went on with the flags that it began with, and nothing was reported.

**Found by.** The author of the fixes for [frozen parameters](requires-grad-not-saved.md) and [held state](held-state-lost-at-resume.md).

**Cause.** Such a checkpoint has no trace of that state.

**Fix.** In part. If the run resumes from such a checkpoint, the preflight takes a miniature of every layer's optimizer to that step, [by way of the counts at which it may act](optimizer-state-in-a-global.md).
It resumes a second one without that state, and takes both to the job's end. If a weight or a flag then differs, the resume is refused. Restoring the miniature's flags was rejected: the real ones may depend on the gradients.

What is left is state that only the real gradients or sizes changed. Only training again from step 0 could tell that. The trial is also missed if the store cannot be read during the preflight, unless the checkpoint is one of fae5830's and the store was missing from the start.

No check during the run can help. A run that froze a parameter in its last update and one that did not can have written the same checkpoint, and the history has hashes only of what was saved.
Every worker and checker starts from that checkpoint, so they agree. To stop at the first later change of such state would stop sound runs, and miss a freeze that happens only once.

**Test.** In `tests/checkpoint/test_held_state.py`: `test_an_earlier_checkpoint_is_refused_if_it_lacks_state_that_acts`, whose last case is expected to fail, and `test_a_resume_is_refused_only_from_an_earlier_checkpoint_of_a_job_that_freezes`.

**Cost.** Such a run cannot go on, where it used to go on with other bits. With an optimizer of the user's, a resuming host reads one shard, and for an earlier checkpoint builds each layer once more.
