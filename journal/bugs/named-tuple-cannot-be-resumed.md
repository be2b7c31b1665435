# No checkpoint could be resumed if the optimizer's state held a named tuple

Severity: lost work. Status: fixed.

**How it showed.** The run saved step 100, and every resume raised `AttributeError`.

**Cause.** The tuple came back as a plain one, and the preflight ignored the error of its own trial resume.

**Fix.** Named tuples and Python's other containers keep their types (`numerics/containers.py`). A trial in which only the resumed optimizer raises refuses the job.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** An earlier run of such a job is refused with the reason. Its weights can be exported.
