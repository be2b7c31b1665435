# An auxiliary loss that only a rare input injects is not refused

Severity: wrong answer. Status: fixed.

**How it showed.** The added gradient is divided by the step's count, unlike in a plain loop.

**Found by.** The author of [the trials within a step](gradient-that-is-added-between-the-trials.md).

**Cause.** Those trials followed the step's number, and not the data.

**Fix.** Every pass that registers a hook or applies an autograd function is tried before its step counts. One trial stands for all of a layer's like passes if that code has no sum in it,
and adds nothing even with the weight 0 (`preflight/checks/additions.py`). That spares straight-through estimators, and hooks that scale, clip or print. Passes are alike if they have the same functions and as many hooks.

**Cost.** A layer whose hook or `backward` has a sum is computed twice for each micro-batch, or three times if the hook changes the gradient. PyTorch's, transformers' and peft's own functions do not count.

**Test.** In `tests/preflight/test_ordinary_jobs.py`: `test_a_gradient_that_only_a_rare_input_adds_is_refused`, `test_a_rare_gradient_is_refused_in_any_micro_batch` and `test_a_pass_whose_backward_code_has_no_sum_is_tried_only_once`
