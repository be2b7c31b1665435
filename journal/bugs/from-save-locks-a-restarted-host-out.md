# A restarted host could not rejoin once the checkpoint of its --from-save had been pruned

Severity: crash or hang. Status: fixed.

**How it showed.** The host exited 2 with "there is no such checkpoint" each time, and the run stayed paused.

**Cause.** Every host checked the flag as if it had yet to be obeyed.

**Fix.** A [spent flag](from-save-obeyed-again.md) is ignored, with a warning.

**Test.** `tests/agent/test_going_back.py::test_a_flag_stays_spent_when_its_checkpoint_is_gone_and_after_another_flag`

**Cost.** None.
