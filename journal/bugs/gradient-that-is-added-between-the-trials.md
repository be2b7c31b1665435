# An injected loss or a clipping hook that acts only for a short while is accepted

Severity: wrong answer. Status: open.

**How it showed.** In a job of 1,000 steps, an auxiliary loss that is injected in steps 600 to 699 is not refused. It is divided by the count.

**Found by.** The author of [the fix for warm-ups](gradient-that-is-added-after-a-warm-up.md).

**Cause.** The preflight tries the last step, half of that, and so on.

**Fix.** None yet. Trying every step would cost the preflight a pass for each.

**Cost.** None.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_gradient_that_is_added_for_a_short_while_is_refused`, which is expected to fail.
