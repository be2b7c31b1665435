# After a flipped bit, `after_update` missed a step, or got only wrong weights

Severity: wrong answer. Status: fixed.

**How it showed.** If a group's first replica found a flipped bit in its update, nobody called `after_update` for that step. If its update was outvoted, the only call had the wrong weights. The run exited 0.

**Found by.** An independent tester, a model.

**Cause.** The next replica repeated the call only if the first was not alive, and one that has dropped its state is.

**Fix.** A layout names the workers that have dropped their state, and their calls do not count.

**Cost.** None.

**Test.** `tests/simulation/test_update_reports.py::test_the_last_call_for_a_step_has_the_agreed_weights_although_its_replica_is_corrupt`.
