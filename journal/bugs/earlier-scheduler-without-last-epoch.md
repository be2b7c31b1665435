# An earlier run could not be resumed if its scheduler had no `last_epoch`

Severity: wrong answer. Status: fixed.

**How it showed.** A `ChainedScheduler` whose closure held a generator was refused at the first resume. A class that counts for itself and logs was refused at the second. One that held a scheduler with a deque of milestones resumed with wrong rates, in silence.

**Found by.** An independent tester of this fix.

**Cause.** A checkpoint from before [the scheduler's notes](scheduler-state-dropped-in-silence.md) does not say how often the scheduler has stepped. That was taken from `last_epoch`, or else as 0.

**Fix.** `LayerState.load` is given the checkpoint's step.

**Test.** Such a checkpoint is now refused for a plain resume if the job has code of its own in an update. See [the sealed update](../sealed-update.md), and `tests/golden/test_own_optimizers.py`.

**Cost.** None.
