# An input's gradient that was sparse, or zeros without memory, crashed the preflight

Severity: crash or hang. Status: fixed.

**How it showed.** `gather(sparse_grad=True)` on an input, or `sgn` of a bfloat16 input, gave a traceback and exit 1.

**Cause.** The code that hashes and sends a tensor needs its elements in memory.

**Fix.** The gradients that leave a layer are made dense and real.

**Test.** `tests/numerics/test_gradients.py::test_it_trains_as_the_plain_loop_does`

**Cost.** None.
