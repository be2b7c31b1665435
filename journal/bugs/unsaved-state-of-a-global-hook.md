# A global or scheduler's step hook loses state that first acts beyond the trials

Severity: wrong answer. Status: fixed.

**How it showed.** Such a hook kept slow weights on the parameters, and used them at a computed period of 70. A resume had other bits, with exit 0.

**Found by.** An independent tester of [the fix](hook-of-a-stock-optimizer-is-unseen.md).

**Cause.** That state is not saved, and no number in the code told the period. The trial of a resume was also skipped by mistake.

**Tried first.** In part: that trial is made, for about a hundred updates. Another tester showed that it sees nothing of a scheduler's hook if the schedule begins with a rate of 0. Left to try: saving the state. That changes the hashes of runs with harmless hooks, so it needs a new revision.

**Fix.** [The sealed update](../sealed-update.md) starts its walk from the schedulers and the global hooks too, so their state is saved.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "hooks a later look-ahead" and "look-ahead".
