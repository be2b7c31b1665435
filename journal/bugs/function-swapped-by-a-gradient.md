# An optimizer that swaps a function on a rare gradient can resume with other bits

Severity: wrong answer. Status: open.

**How it showed.** The optimizer of [another bug](update-swaps-a-function.md), with a swap that no count announces. It takes a restore before the next spot check of the updates, which would stop the run.

**Found by.** Its author, while fixing the other.

**Cause.** No checkpoint holds a function, since a writer of the store must not choose code. No trial has every gradient.

**Fix.** None yet. To stop the run at every swap would also stop sound jobs, which swap a logger, or choose the function anew in each update. A spot check that is forced after a swap, and that the next checkpoint waits for, could tell them apart.

**Test.** `test_a_restore_gives_the_same_bits` in `tests/preflight/test_other_layers.py` is expected to fail for this job.

**Cost.** None.
