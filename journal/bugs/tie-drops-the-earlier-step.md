# A stop just after a tie saves nothing, if the coordinator has seen the tie

Severity: lost work. Status: open.

**How it showed.** Two replicas differed about update 5. The stop that followed lost all steps since the last checkpoint, although both had a copy of step 4.

**Found by.** An independent tester of the core.

**Cause.** The coordinator has both sides drop all state, and goes back to a checkpoint.

**Fix.** None yet. Without a coordinator, the copy is saved. Left to try: a worker that must drop an update loads its copy, which would also spare the restore.

**Cost.** The steps are computed again.

**Test.** `tests/simulation/test_emergency.py::test_a_stop_just_after_a_tie_that_the_coordinator_has_seen_saves_the_step_before` is expected to fail.
