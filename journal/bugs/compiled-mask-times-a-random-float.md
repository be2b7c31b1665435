# A compiled layer makes a float64 of a mask times a number from `random`

Severity: broken promise. Status: open.

**How it showed.** With `compile=True`, `(x > 0) * random.uniform(0.5, 1)` is a float64, and the job failed before step 1.

**Found by.** An independent reader of [the fix for such numbers](compile-misreads-a-random-float.md).

**Cause.** The number is traced as a float64 tensor, which decides the type if the other operand has no floating type.

**Fix.** None yet.

**Cost.** None.

**Test.** `tests/numerics/test_execution.py::test_a_compiled_mask_times_a_random_float_is_a_float32`, which is expected to fail.
