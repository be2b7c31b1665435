# An optimizer that acted on the length of a saved deque was refused

Severity: broken promise. Status: fixed.

**How it showed.** LAWA and Grokfast-MA were refused, as if a checkpoint would lose the length.

**Found by.** An independent tester of jobs.

**Cause.** The trial of counts lies about a container's length, and relies on a load to undo that for saved ones. A load fills the deque in place, so the lie stayed.

**Fix.** The lengths of saved attributes are not tried.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
