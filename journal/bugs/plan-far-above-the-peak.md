# A job that sends large tensors between stages can be refused with a `--memory` that it would keep to

Severity: broken promise. Status: open.

**How it showed.** Two stages that pass on 32 MiB for each micro-batch need 752 MiB by the plan, and take 505. Up to 55% too much has been seen.
The first version trains that job with `--memory 600MiB` and keeps to it. This one refuses it.

**Cause.** Since [workers exceeded their plan](worker-exceeds-the-plan.md), each end of a chunk is charged ten copies of its tensor. That is the most that was measured,
and how many are alive at once depends on timing.

**Fix.** None yet. A lower figure would let other jobs run out of memory, so the copies need a bound first. Raise `--memory`, or lower `micro_batch` in a new run.

**Test.** `tests/worker/test_full_workers.py::test_large_tensors_between_stages_are_planned_near_their_peak`, an expected failure.
