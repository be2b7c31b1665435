# Four layers that only log or guard are refused

Severity: broken promise. Status: fixed.

**How it showed.** Each of these trained with 0.4.0, and now needs the `unchecked` that its refusal names:

- `y, seconds = measure(f, x)`, where `seconds` is only logged;
- `STATS.update(mean=...)` in one layer, and `STATS["scale"]` in another;
- a hook on an activation that logs `math.log10(gradient.norm())`;
- a hook on a weight that raises if the gradient is over 10,000.

**Found by.** An independent tester of [the rule on outside state](../outside.md) and of [checks that could not run](../unmade-checks.md).

**Cause.** The rule on outside state did not tell a call's two results apart, or the keys that `update` writes. The hooks meet a trial's made-up gradients, and a check that raises now refuses.
For the last, the retry with a sparse gradient also hides the hook's own error.

**Fix.** The reading tells a function's results apart by their places, and the items of `update` by their keys.
A hook that raises on a gradient of zeros gets a small one, and passes if it leaves that alone. A hook that raises on an extreme gradient gets milder ones, so a threshold below its guard is still found. If all trials raise, the first error is shown.

**Test.** `test_logs_caches_and_patient_loaders_are_not_refused` and `test_a_hook_that_guards_is_still_tried_for_a_threshold` in `tests/preflight/test_outside.py`
