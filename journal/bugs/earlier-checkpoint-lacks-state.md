# An earlier version's checkpoint resumes without what its optimizer had frozen, or kept in a small helper

Severity: wrong answer. Status: open.

**How it showed.** By reading, and in a test. A job whose optimizer calls `requires_grad_` is resumed from a checkpoint from before those fixes. It goes on with the flags that it began with, and nothing is reported. A run that has lost a copy of the weights is stopped, even if that copy never acts.

**Found by.** The author of the fixes for [frozen parameters](requires-grad-not-saved.md) and [held state](held-state-lost-at-resume.md).

**Cause.** Such a checkpoint has no trace of that state.

**Fix.** None yet. Left to try: step a miniature as far as the checkpoint, and refuse the resume if that changes a flag or such state.

**Test.** `tests/checkpoint/test_held_state.py::test_an_earlier_checkpoint_of_a_job_that_freezes_is_resumed_rightly_or_refused` is expected to fail.

**Cost.** None.
