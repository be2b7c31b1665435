# A stop after a lost decision left a gap in the history

Severity: lost work. Status: fixed.

**How it showed.** The coordinator's last command reached one of three replicas. After the stop, the history lacked the step before the saved one, and `verify` failed the run.

**Found by.** An independent tester who followed earlier leads.

**Cause.** That command carries both the decision and the report of the step before. A worker that found the decision in the store did not get the report, and could be the one to commit.

**Fix.** A contribution has its writer's unrecorded steps, and a worker takes them along with the decision.

**Test.** `tests/simulation/test_emergency.py::test_replicas_that_take_a_decision_from_the_store_also_record_the_step_before`.

**Cost.** None.
