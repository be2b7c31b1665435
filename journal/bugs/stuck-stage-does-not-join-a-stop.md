# Hosts that were stopped in turn during a long update saved nothing

Severity: lost work. Status: fixed.

**How it showed.** With no coordinator, the stage that had finished update 10 was stopped first. Both stages had a copy of step 9.

**Found by.** An independent tester of the core.

**Cause.** The worker in the update looked only for contributions to its own step.

**Fix.** It also joins in if another has begun with the next step.

**Cost.** One more listing at each such look.

**Test.** `tests/simulation/test_emergency.py::test_a_worker_in_such_an_update_joins_in_although_it_is_not_stopped`
