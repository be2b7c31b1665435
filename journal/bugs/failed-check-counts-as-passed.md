# A check of the preflight that raised counted as passed

Severity: wrong answer. Status: fixed.

**How it showed.** A layer that acted on a count was accepted if it raised after the preflight's update from random gradients. So were a gradient that a function adds, a hook that is not linear, and a mean beside a count, if their trial raised.

**Found by.** An independent tester, by reading.

**Cause.** Each trial ignored the job's errors, on the grounds that a real one would come again in step 1. One that only the trial causes does not.

**Fix.** [Such a check is tried in another way, and then refuses the job](../unmade-checks.md). That entry lists what is still passed over.

**Test.** `tests/preflight/test_unmade_checks.py`. Two tests in `tests/device/test_cuda.py` expected a warning for the plain loop, and now expect the refusal.

**Cost.** One more pass for each kind of layer, in the preflight.
