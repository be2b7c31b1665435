# Beyond the table of rates, `learning_rate` was asked for earlier steps just before an update

Severity: wrong answer. Status: fixed.

**How it showed.** A slow `learning_rate` noted its step, and an optimizer's hook chose the momentum by that. From the first step beyond the table, the run had other bits than with a quick one.

**Found by.** An independent tester of [the fix that caused it](schedules-take-turns-beyond-the-table.md).

**Cause.** A worker asked for the step's own rate first, and then for those that its running hash lacked.

**Fix.** It catches up first, and only once for each attempt at a step.

**Test.** `tests/agent/test_data_check.py::test_a_step_s_own_rate_is_the_last_that_is_asked_for_before_its_update`

**Cost.** None.
