# An optimizer that swaps a function on a rare gradient can resume with other bits

Severity: wrong answer. Status: open.

**How it showed.** The optimizer of [another bug](update-swaps-a-function.md), with a swap that no count announces. It took a restore before the next spot check of the updates, up to 32 steps later.

**Found by.** Its author, while fixing the other.

**Cause.** No checkpoint holds a function, since a writer of the store must not choose code. No trial has every gradient.

**Fix.** In part. A worker notices when an update or a scheduler swaps a function that the optimizer holds, and has that layer's next update spot-checked (`worker/swaps.py`).
A new optimizer must then give the same bits, or the run stops and its checkpoints are in doubt. It is the usual check at another step, so a job that swaps a logger goes on.

What is left is a restore of the very step of the swap, or a host that dies before its checker answers. So is a function that does not act in the next update, or that every update makes anew.
Only a later update shows whether a swap acts. To refuse that step's checkpoint would refuse sound jobs too, and a stop may have no other.

**Test.** `tests/worker/test_spot_checks.py::test_the_update_after_a_swap_of_a_function_is_checked`. `test_a_restore_gives_the_same_bits` in `tests/preflight/test_other_layers.py`, which has no spot checks, is expected to fail for this job.

**Cost.** One more spot check after a swap, at most in every second step for each function. If an optimizer or scheduler is the job's own, its attributes are listed twice more in each update.
