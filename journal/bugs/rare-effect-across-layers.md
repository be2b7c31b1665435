# An optimizer or scheduler that acts across layers at isolated steps that no count names is accepted

Severity: wrong answer. Status: fixed.

**How it showed.** A hook that counts by the length of a text clips all layers together at step 120 only. Likewise, one may add the layers that began in no group, and take care never to add an empty group.

**Found by.** Its author, while fixing the others.

**Cause.** The preflight reaches only the counts that it can move, and the spot checks try one update in 32. A layer with no optimizer has no update to try.

**Tried first.** The checks of [late coupling](late-coupling-accepted.md) and [late unfreezing](late-unfreezing-never-happens.md) leave only this. To try every update beside another layer would triple its cost, and still miss a condition on the real gradients of all layers. To refuse all code that reads several parameters would refuse every log of a global norm.

We tried a spot check of every update. It found the clipping at step 120. But the checker then also repeats each rare update in which a sound job saves or logs, and [wrote false lines](optimizer-state-in-a-global.md) to such a job's file.
Checking only the updates that run new code would choose just those. A layer with no optimizer still has no update to check. So we did not keep it.

**Fix.** [The sealed update](../sealed-update.md) refuses a read of another layer's values at the update that makes it. A group that is added late is now trained, since every layer runs the whole model's optimizer.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "clips by a tally" and "adds by a tally".
