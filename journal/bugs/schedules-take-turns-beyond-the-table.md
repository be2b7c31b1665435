# Beyond the table of rates, hosts with different schedules can still take turns unnoticed

Severity: wrong answer. Status: open.

**How it showed.** As in [the fixed case](hosts-with-different-schedules-take-turns.md), but the restarted host's table of rates ended early, since its `learning_rate` was slow. It went on from the woken host's steps, and exited 0 with the bits of neither schedule.

**Found by.** An independent tester of that fix.

**Cause.** A vote has the earlier steps' hash only from the table, which ends 10 s of computing, or 2^20 steps, after the host's start.

**Fix.** None yet. Left to try: record each step's own rate, and compare the previous step's after a restore.

**Test.** `tests/coordinator/test_inputs.py::test_a_vote_says_which_rates_came_before_it_even_beyond_the_table` is expected to fail.

**Cost.** End every old host before you resume with another schedule.
