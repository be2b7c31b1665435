# No checkpoint could be resumed if the optimizer's state held a named tuple

Severity: lost work. Status: fixed.

**How it showed.** The run saved step 100, and every resume raised `AttributeError`.

**Cause.** The tuple came back as a plain one, and the preflight ignored the error of its own trial resume.

**Fix.** Named tuples and Python's other containers keep their types (`numerics/containers.py`). A trial in which only the resumed optimizer raises refuses the job.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_new_or_a_used_optimizer_resumes_with_the_same_bits`, `tests/checkpoint/test_optimizer_state.py::test_state_that_would_not_come_back_is_refused`

**Cost.** An earlier run of such a job is refused with the reason. Its weights can be exported.
