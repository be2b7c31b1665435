# The spot checks' budget let a miscalculating machine escape

Severity: wrong answer. Status: fixed.

**How it showed.** By calculation. A machine that is wrong in a tenth of a large layer's micro-batches outlasted the 100 steps in doubt in up to one run in 3. At `11de66a` it was one in 7,000.
Such a run goes back to a checkpoint that has wrong gradients in it.

**Found by.** An independent review of the checks that had become weaker since `11de66a`.

**Cause.** For speed, `0fbcf7eb` sampled a layer of 4 MiB or more as seldom as every 8 steps.

**Fix.** Every layer is sampled in every step.

**Test.** `tests/worker/test_sampling.py::test_a_worker_samples_each_layer_in_every_step_however_costly_that_is`

**Cost.** [1 to 7% of a step](../step-costs.md#the-budget-was-undone) in the median, for two jobs with large layers on hosts with no idle core.
