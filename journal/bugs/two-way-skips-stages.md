# In a two-way pipeline, a micro-batch could pass through fewer workers than `--stages`

Severity: broken promise. Status: fixed.

**How it showed.** With `--stages 4 --workers 4 --schedule two-way` and five micro-batches, one went down and up through the same two workers. No bit changed. The property test of plans had been given an exemption for this.

**Cause.** A worker with over half of the micro-batches gets some of them in both directions. The planner avoided that only for `--schedule auto`. New quotas and repairs never did.

**Fix.** `balance_quotas` gives nobody in a two-way pipeline over half. Where a group is too small for that, the planner takes another schedule, and a step is computed again instead of repaired.
A repair never gives a micro-batch to the worker that runs it in the other direction.

**Test.** In `tests/plan/test_plans.py`: `test_in_a_two_way_pipeline_every_micro_batch_meets_a_worker_for_each_stage` and the two tests after it. The property test has lost its exemption.

**Cost.** In a two-way group of two, a slow worker keeps half of the micro-batches, and the loss of one costs the step in progress.
