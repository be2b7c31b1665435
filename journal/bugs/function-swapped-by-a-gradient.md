# An optimizer that swaps a function on a rare gradient can resume with other bits

Severity: wrong answer. Status: fixed.

**How it showed.** The optimizer of [another bug](update-swaps-a-function.md), with a swap that no count announces. It took a restore before the next spot check of the updates, up to 32 steps later.

**Found by.** Its author, while fixing the other.

**Cause.** No checkpoint holds a function, since a writer of the store must not choose code. No trial has every gradient.

**Tried first.** In part. A worker notices when an update or a scheduler swaps a function that the optimizer holds, and has that layer's next update spot-checked (`worker/swaps.py`).
A new optimizer must then give the same bits, or the run stops and its checkpoints are in doubt. It is the usual check at another step, so a job that swaps a logger goes on.

What is left is a restore of the very step of the swap, or a host that dies before its checker answers. So is a function that does not act in the next update, or that every update makes anew.
Only a later update shows whether a swap acts. To refuse that step's checkpoint would refuse sound jobs too, and a stop may have no other.

**Fix.** [The sealed update](../sealed-update.md) saves which of the functions that the code names an attribute holds, and refuses an update that keeps a new function.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "touchy" and "swaps its rule".
