# An auxiliary loss that only a rare input injects is not refused

Severity: wrong answer. Status: open.

**How it showed.** The added gradient is divided by the step's count, unlike in a plain loop.

**Found by.** The author of [the trials within a step](gradient-that-is-added-between-the-trials.md).

**Cause.** Those trials follow the step's number, and not the data.

**Fix.** None yet. Left to try: a trial for any pass whose graph has a hook or a function of the job's.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_gradient_that_only_a_rare_input_adds_is_refused` is expected to fail.
