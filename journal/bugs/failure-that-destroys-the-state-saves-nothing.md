# A job that crashed, or failed in its optimizer, lost all steps since its last checkpoint

Severity: lost work. Status: fixed.

**How it showed.** An optimizer raised at step 60. The run computed step 59 three times, and exited 1 without saving it.

**Found by.** An independent tester of the core.

**Cause.** The last good step was saved only after the job had failed for good. By then no worker held it.

**Fix.** If a step has failed twice and the run has had to restore, training waits for a checkpoint of the step before (`coordinator/last_good_step.py`).

**Cost.** That wait, for at most `--stop-timeout`.

**Test.** `tests/coordinator/test_last_good_step.py`
