# A resume loses an optimizer's tensors in a global

Severity: wrong answer. Status: fixed.

**How it showed.** An average of the weights in a global dictionary, which is copied back once at update 121, was accepted and not saved.

**Found by.** Its author, while fixing [the loss of held state](held-state-lost-at-resume.md).

**Cause.** A global, or an object that all layers' optimizers share, belongs to no layer state. The same goes for a container or an object that a builder puts on a parameter, since the preflight's miniatures share it. Its contents depend on the layout.

**Tried first.** In part. The preflight collects up to 32 numbers that the optimizer's code compares its counts with, or can reach. It moves a miniature's counts to each of them, and resumes there.
If the weights then differ, and again after up to 5,000 real updates, the job is refused. That second trial spares a sound job whose cache the jump has left stale.

What is left is state that acts only on rare gradients, at real sizes, or at a count that none of those numbers tells, and a snapshot that is used over 5,000 updates after it was taken.
No trial reaches every branch, and refusing every job that writes to a global would refuse shared logs too.

A check [after the event](function-swapped-by-a-gradient.md) comes too late here, since the global acts in one update only. So we tried checking every update, which is the most that any such trigger could do.
That stopped a run at the update that copied an average back. But a snapshot that a resume had lost was missing in the checker too, and that run finished with other bits.
It also harmed a sound job that logs from such an average in one rare update: the checker added 15 false lines to its 3. So we did not keep it.

**Fix.** [The sealed update](../sealed-update.md) follows the globals that the update's code names, and refuses any change to them.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "SharedAndActsByChance".
