# A machine that miscalculates a recomputed step ends the run, and the job is blamed

Severity: crash or hang. Status: fixed.

**How it showed.** After a `--from-save`, one of three machines got a layer's output wrong. Every host exited 2, and no machine was named. The same fault in new steps only cost time.

**Found by.** An independent tester who followed up earlier testers' leads.

**Cause.** The first difference from the history was final. It was so for the hash after an update and for an evaluation too.

**Fix.** The step is tried once more, and then [without each machine that can be spared](../bad-machines.md#a-step-that-contradicts-the-history). A machine that is singled out three times is barred, with a warning.

**Test.** `tests/simulation/test_recomputation.py`, and `tests/observe/test_unconfirmed_evidence.py::test_a_wrong_update_of_a_step_that_was_computed_again`

**Cost.** An edited job is refused a few attempts later. If only the hash differs, each attempt starts from the last checkpoint.
