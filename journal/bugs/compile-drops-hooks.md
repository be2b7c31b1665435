# A compiled layer lost its hooks

Severity: wrong answer. Status: fixed.

**How it showed.** With `compile=True`, a forward hook was ignored if an earlier layer of that class had none. Losses were 4% off, and depended on the layout.

**Found by.** An independent tester of jobs and connectors.

**Cause.** By default, `torch.compile` does not compare a module's hooks when it picks a graph.

**Fix.** Every process that computes turns that comparison on, also for the job's own `torch.compile`.

**Cost.** A few more guards in each compiled call. A run that was affected goes on with its hooks.

**Test.** `tests/numerics/test_execution.py::test_a_compiled_layer_keeps_a_hook_that_an_earlier_one_lacks`
