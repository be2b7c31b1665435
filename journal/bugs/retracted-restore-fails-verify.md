# `verify` failed a sound run that had restored one of its retracted steps

Severity: broken promise. Status: fixed.

**How it showed.** A run was resumed at step 51, a spot check failed at step 70, and the user went back to 0. `verify` then said that the history lacked the steps up to 51.

**Found by.** An independent tester of the core.

**Cause.** A retraction dropped the steps, but not the `restored` event that names one.

**Fix.** That event is retracted too.

**Test.** `tests/agent/test_going_back.py::test_a_restore_of_a_retracted_step_is_retracted_too`.

**Cost.** None.
