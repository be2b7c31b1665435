# A compiled layer makes a float64 of a mask times a number from `random`

Severity: broken promise. Status: fixed.

**How it showed.** With `compile=True`, `(x > 0) * random.uniform(0.5, 1)` is a float64, and the job failed before step 1.

**Found by.** An independent reader of [the fix for such numbers](compile-misreads-a-random-float.md).

**Cause.** The number is traced as a float64 tensor, which decides the type if the other operand has no floating type.

**Fix.** With `compile=True`, a graph that takes such a float counts as a graph break, so the layer is eager and means what it says. Rounding the number to a float32 would have changed a float64 model.
A job's own `torch.compile` keeps the float64, where PyTorch alone gives garbage.

**Cost.** Such a layer is not compiled, and the preflight says so.

**Test.** `tests/numerics/test_execution.py::test_a_compiled_mask_times_a_random_float_is_a_float32`
