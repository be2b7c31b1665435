# A parameter with a `grad_dtype` of its own crashed the preflight

Severity: crash or hang. Status: fixed.

**How it showed.** bfloat16 weights with float32 gradients gave a traceback and exit 1.

**Cause.** The summed gradient was made in the parameter's type.

**Fix.** The sum takes its precision and its type from `grad_dtype`.

**Test.** `tests/numerics/test_gradients.py::test_it_trains_as_the_plain_loop_does`

**Cost.** None.
