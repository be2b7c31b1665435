# An auxiliary loss or a clipping hook that began after step 1 was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** An injected loss whose weight warmed up from 0 was divided by the count. Losses were 27% off. With a constant weight, the job was refused.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Both checks tried only step 1.

**Fix.** If the code asks for `current_step()`, they also try the last step, half of that, a quarter, and so on. Code that acts only between two of those steps [still passes](gradient-that-is-added-between-the-trials.md).

**Cost.** For such a layer, one more pass in the preflight for each doubling of `steps`.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_gradient_that_is_changed_only_after_a_warm_up_is_refused`
