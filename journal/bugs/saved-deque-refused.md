# An optimizer that acted on the length of a saved deque was refused

Severity: broken promise. Status: fixed.

**How it showed.** LAWA and Grokfast-MA were refused, as if a checkpoint would lose the length.

**Found by.** An independent tester of jobs.

**Cause.** The trial of counts lies about a container's length, and relies on a load to undo that for saved ones. A load fills the deque in place, so the lie stayed.

**Fix.** The lengths of saved attributes are not tried.

**Test.** `test_the_preflight_refuses_only_what_acts_within_the_run` in `tests/preflight/test_other_layers.py`.

**Cost.** None.
