# A first batch that was not finite crashed the preflight

Severity: crash or hang. Status: fixed.

**How it showed.** Every start ended with an OverflowError, even with `on_nonfinite="skip"`.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The preflight's trial update took the marker for a gradient that is not finite as the next scale.

**Fix.** Such a gradient leaves the scale as it is.

**Cost.** None.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_the_first_batch_may_be_skipped`
