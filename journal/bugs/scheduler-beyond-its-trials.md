# A scheduler may first go wrong beyond the steps that are tried

Severity: wrong answer. Status: fixed.

**How it showed.** A lambda takes a milestone out of a list in its closure, which all layers' schedulers share, at a step beyond the table of rates. Only the first layer of each process then drops its rate.

**Found by.** Its author, while fixing [the shared list of milestones](schedulers-share-their-milestones.md).

**Cause.** The trials end after about 10 s, which is some 100,000 steps or more. Beyond them, a change to something shared was not seen, and the positions of groups were compared only at samples 1% apart.
Nor was a resume tried after step 256, so a global that first matters later was lost.

**Tried first.** In part.

- Two schedulers skip ahead side by side: to each step that the job's code compares its count with, to each whole number that it can reach, and to samples 5% apart. If they differ, the table is computed as far as that step, and decides. So a jump cannot get a sound job refused.
- The positions of groups are compared at those steps too.
- While the table is computed, the second scheduler is resumed each time the step has doubled, and near the end.
- Beyond the table, the run itself moves two miniatures with one history side by side, just before the real schedulers. If they differ, it stops before that step.

What is left lies beyond the table. One is a global that a resume loses: the two miniatures lose it alike, and a spot check sees it only up to 32 steps later.
The other is a shared change in a scheduler whose hidden state had already changed when the worker began to compare. Its miniatures would have to replay all earlier steps, while the run waits. Trying every step would delay the start of a long job by minutes, on every host.

**Fix.** [The sealed update](../sealed-update.md) refuses a change to anything that a schedule's function can reach, at the step that makes it.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "a flag in a global" and "a closure, by the digits".
