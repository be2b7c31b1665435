# A job that sends large tensors between stages was refused with a `--memory` that it would keep to

Severity: broken promise. Status: fixed.

**How it showed.** Two stages that pass on 32 MiB for each micro-batch needed 752 MiB by the plan, and took 505. The first version trained that job with `--memory 600MiB` and kept to it. This one refused it.

**Found by.** An independent audit of [the fix for workers that exceeded their plan](worker-exceeds-the-plan.md).

**Cause.** Each end of a chunk was charged ten copies of its tensor. That many are alive only if messages pile up, which they cannot in the layout that decides whether a job is refused: one micro-batch in flight on each worker.

**Fix.** Such a layout is charged five copies, or seven of a tensor that is small enough for the heap (`is_lockstep`). It must have one chunk in each stage, and no group more than twice as large as another.
With tensors of 16 to 64 MiB and two or three stages, 2.1 to 3.1 copies were measured, and up to 4.9 in the heap. Memory for repairs, offloading and checkpoints is still what ten copies leave over.

**Test.** `tests/worker/test_full_workers.py::test_large_tensors_between_stages_are_planned_near_their_peak`, and `tests/plan/test_plans.py::test_a_job_that_fits_only_in_lockstep_is_planned_for_any_number_of_workers`.

**Cost.** The figures are measured, and are no proven bounds. The least `--memory` is still up to a fifth above the peak. Layouts with more in flight are planned as before, so such a job runs one micro-batch at a time unless it has room for ten copies.
