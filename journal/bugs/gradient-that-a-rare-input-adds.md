# An auxiliary loss that only a rare input injects is not refused

Severity: wrong answer. Status: fixed.

**How it showed.** The added gradient is divided by the step's count, unlike in a plain loop.

**Found by.** The author of [the trials within a step](gradient-that-is-added-between-the-trials.md).

**Cause.** Those trials followed the step's number, and not the data.

**Fix.** Every pass is now tried, unless its hooks and functions are seen to give zero for zero: see [the rule](../leftovers.md). The rest of this entry is about the first attempt.

**First attempt.** In part. The first pass with other autograd functions, or another number of hooks, is tried before its step counts. A layer whose injected loss had the weight 0 is tried in every pass.
Code that is part of every pass, and decides within the backward pass to add something, is still missed. So is code within a reentrant checkpoint or a module's backward hook.

**What was tried.** A trial of every pass whose hook or `backward` has a sum in its code (4cebbc5b). An independent tester found that three layers with a hand-written Swish then took 3.4 s of CPU for 1.2 s,
and with a normalising hook 4.7 s. It still missed a `backward` that returns ones or None by a flag, and those two other forms. So it was taken back.

**Cost.** Each worker repeats one pass of each such kind, once or twice.

**Test.** In `tests/preflight/test_ordinary_jobs.py`: `test_a_gradient_that_only_a_rare_input_adds_is_refused`, `test_a_rare_gradient_is_refused_in_any_micro_batch` and `test_a_pass_with_its_own_derivative_is_tried_only_once`.
