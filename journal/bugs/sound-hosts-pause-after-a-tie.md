# After one tie, the loss of the faulty host pauses two sound hosts

Severity: crash or hang. Status: open.

**How it showed.** Three hosts train in two stages. The pair ties, and its faulty host is killed. The other two could hold the pipeline, but the run pauses until a host joins.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** A side needs a replica in each step before the disputed one.

**Why it is open.** Those steps must reproduce the history, which might seem to replace the replica. But a step's recorded hash lacks the optimizer's state, and [such a mistake](side-of-a-tie-alone-before-the-tie.md) could be saved before it shows.
The history would first need a hash of all state.

**Test.** `tests/simulation/test_known_issues.py::test_two_sound_hosts_go_on_after_a_tie_with_a_third_that_has_died`, which is expected to fail.
