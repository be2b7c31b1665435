# Four layers that only log or guard are refused

Severity: broken promise. Status: open.

**How it showed.** Each of these trained with 0.4.0, and now needs the `unchecked` that its refusal names:

- `y, seconds = measure(f, x)`, where `seconds` is only logged;
- `STATS.update(mean=...)` in one layer, and `STATS["scale"]` in another;
- a hook on an activation that logs `math.log10(gradient.norm())`;
- a hook on a weight that raises if the gradient is over 10,000.

**Found by.** An independent tester of [the rule on outside state](../outside.md) and of [checks that could not run](../unmade-checks.md).

**Cause.** The rule on outside state seems not to tell a call's two results apart, or the keys that `update` writes. The hooks meet a trial's made-up gradients, and a check that raises now refuses.
For the last, the retry with a sparse gradient also hides the hook's own error.

**Fix.** None yet.

**Test.** None yet, since the first two causes are not confirmed.
