# A stop just after a tie saves nothing, if the coordinator has seen the tie

Severity: lost work. Status: open. It is no regression: its test fails in the same way at bbf2f81a.

**How it showed.** Two replicas differed about update 5. The stop that followed lost all steps since the last checkpoint, although both had a copy of step 4.

**Found by.** An independent tester of the core.

**Cause.** The coordinator has both sides drop all state, and goes back to a checkpoint.

**Fix.** None yet. Without a coordinator, the copy is saved.
Keeping the copy for a stop would help only until the first update after the restore. Going back to the copy would spare the restore, but the ties rely on it: each side must reproduce the history, which can show the wrong one without a third machine.

**Cost.** The steps are computed again.

**Test.** `tests/simulation/test_emergency.py::test_a_stop_just_after_a_tie_that_the_coordinator_has_seen_saves_the_step_before` is expected to fail.
