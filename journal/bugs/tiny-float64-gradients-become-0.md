# Gradients of float64 parameters near 1e-316 became 0

Severity: wrong answer. Status: fixed.

**How it showed.** An independent audit compared integer sums over all exponents. Below about 1e-292 the gradients lost bits, and below about 1e-308
all of them.

**Cause.** The multiplier that turns the integer sum back into floats underflowed, although the product did not.

**Fix.** Only where that multiplier is subnormal, and only for float64, it is applied in two parts. Runs of revision 1 keep their arithmetic.

**Test.** `tests/numerics/test_accumulator.py::test_the_tiniest_float64_gradients_survive_the_sum`.

**Cost.** None. No other job's bits change.
