# An injected loss or a clipping hook that acts only for a short while is accepted

Severity: wrong answer. Status: fixed.

**How it showed.** In a job of 1,000 steps, an auxiliary loss that is injected in steps 600 to 699 is not refused. It is divided by the count.

**Found by.** The author of [the fix for warm-ups](gradient-that-is-added-after-a-warm-up.md).

**Cause.** The preflight tries the last step, half of that, and so on.

**Fix.** In a job that calls `current_step()`, each worker and `reference` repeat both checks in every step, on one micro-batch, before the step counts (`preflight/checks/each_step.py`).
A hook is first watched in a repeated pass, so that one which only logs is not tried with made-up gradients. The spot checks would have cost less, but they answer after the step, and `reference` has none.
The test showed another gap: a hook or function below the injection cleared the trial's gradient, so that it seemed to reach nothing. What is cleared now counts.

**Cost.** In such a job, one or two more passes per step for each layer with a hook or an autograd function. A hook that changes a parameter's gradient by the step is called six more times.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_gradient_that_is_changed_in_one_step_is_refused` and `test_hooks_that_scale_or_only_look_are_accepted_and_see_real_gradients`
