# A compiled layer read a number from `random` as garbage

Severity: wrong answer. Status: fixed.

**How it showed.** With `compile=True`, `tensor * random.uniform(0.5, 1)` multiplied by numbers such as -1.9e36.

**Found by.** An independent tester of jobs and connectors.

**Cause.** PyTorch 2.13 traces the number as a float32, and then gives the kernel a float64.

**Fix.** The number is traced as a float64. A graph break would have worked too, but would have failed a job's own `fullgraph=True`.

**Cost.** One more use of PyTorch's private API.

**Test.** `tests/numerics/test_execution.py::test_a_compiled_layer_draws_what_an_eager_one_does`
