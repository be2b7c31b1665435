# An earlier run with a hook that only logs could not be resumed

Severity: lost work. Status: fixed.

**How it showed.** A hook copied the weights before each update, to log its size. The resume was refused, since the checkpoint lacked that copy. So were a hook that kept the last gradients, and one with a histogram of a bias's size.

**Found by.** An independent tester of this fix.

**Cause.** [The check for lost copies](held-state-lost-at-resume.md) took every tensor of a weight's size for one that updates carry on.

**Fix.** The preflight takes each such attribute away before each update of a miniature, at the start and around a round count. If no hash changes, a checkpoint may lack it. [A copy that is carried on has a fix of its own](logged-copy-stops-an-earlier-run.md).

**Test.** Such a checkpoint is now refused for a plain resume if the job has code of its own in an update. See [the sealed update](../sealed-update.md), and `tests/golden/test_own_optimizers.py`.

**Cost.** Up to 14 more trial updates for each such attribute. If the last update's copy acts only at a count that no trial has, and that is the first step after an earlier version's checkpoint, its loss goes unnoticed, as in that version.
