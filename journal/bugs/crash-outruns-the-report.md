# A job that crashed at once lost its last good step

Severity: lost work. Status: fixed.

**How it showed.** On a busy machine, `test_the_step_before_is_saved[crash]` failed: a crash in step 6 saved step 4, and was blamed on step 5.

**Found by.** A run of the tests under load.

**Cause.** A crash was filed under the step after the last reported one. A worker can crash in the next pass before its report of an update has left.

**Fix.** The host reads the worker's step from its watchdog, and sends that with the incident.

**Cost.** None.

**Test.** `tests/coordinator/test_last_good_step.py::test_a_crash_counts_for_its_own_step_although_the_one_before_was_never_reported`
