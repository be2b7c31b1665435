# A `zero_grad` that first keeps gradients after 53 updates is ignored

Severity: wrong answer. Status: open.

**How it showed.** An optimizer began to accumulate over four steps at update 100. The run differed from the plain loop from step 105, with exit 0.

**Found by.** An independent tester of [the fix](zero-grad-is-never-called.md).

**Cause.** A run never calls `zero_grad`, and the trial is short.

**Fix.** In part, as in that file. Its first form stopped at any gradient that was left, which [refused sound jobs](sound-zero-grad-is-refused.md), and would do so in a run too. Left to try: that trial at the late counts that the optimizer's code names.

**Test.** `tests/preflight/test_other_layers.py::test_a_zero_grad_that_keeps_gradients_only_later_is_refused` is expected to fail.

**Cost.** None.
