# A `zero_grad` that first keeps gradients after 53 updates is ignored

Severity: wrong answer. Status: fixed.

**How it showed.** An optimizer began to accumulate over four steps at update 100. The run differed from the plain loop from step 105, with exit 0.

**Found by.** An independent tester of [the fix](zero-grad-is-never-called.md).

**Cause.** A run never calls `zero_grad`, and the trial is short.

**Tried first.** In part, as in that file. Its first form stopped at any gradient that was left, which [refused sound jobs](sound-zero-grad-is-refused.md), and would do so in a run too. Left to try: that trial at the late counts that the optimizer's code names.

**Fix.** [The sealed update](../sealed-update.md) calls the job's own `zero_grad` after every update, and refuses the job at the step at which a gradient is left.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "accumulates late".
