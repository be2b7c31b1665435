# Beyond the table of rates, hosts with different schedules can still take turns unnoticed

Severity: wrong answer. Status: fixed.

**How it showed.** As in [the fixed case](hosts-with-different-schedules-take-turns.md), but the restarted host's table of rates ended early, since its `learning_rate` was slow. It went on from the woken host's steps, and exited 0 with the bits of neither schedule.

**Found by.** An independent tester of that fix.

**Cause.** A vote has the earlier steps' hash only from the table, which ends 10 s of computing, or 2^20 steps, after the host's start.

**Fix.** Beyond its table, a worker keeps the running hash of its own schedules, and computes the rates of the steps that other hosts have trained (`numerics/own_rates.py`). Its vote has that hash, which must be the one that the previous step was reported with.
If nobody has carried the run's hash on, the step is reported with that one.
Comparing only the previous step's rate would have missed two schedules that differ for a while.

**Test.** `tests/agent/test_data_check.py::test_a_vote_says_which_rates_came_before_it_even_beyond_the_table`, `tests/coordinator/test_inputs.py::test_a_run_does_not_go_on_from_a_step_that_was_trained_with_other_rates`

**Cost.** One more number in such a vote for each schedule, and 4 bytes for each step. A worker that starts beyond its table calls `learning_rate` for each step that it has missed, [unless the worker that it replaces has](restarted-worker-recomputes-rates.md). That holds the run up unless it is a learner.
