# After one tie, the loss of the faulty host pauses two sound hosts

Severity: crash or hang. Status: fixed.

**How it showed.** Three hosts train in two stages. The pair ties, and its faulty host is killed. The other two could hold the pipeline, but the run pauses until a host joins.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** A side needs a replica in each step before the disputed one.

**Fix.** A step's record now has a hash of all state, since the hash of the weights would miss [a mistake in the optimizer's](side-of-a-tie-alone-before-the-tie.md). An update that reproduces it needs no replica.
Where the run used to pause, a side now trains alone up to the disputed step, if a third party is there to decide that step. If it contradicts the history, it drops its result, and the run pauses as before.

**Test.** `tests/simulation/test_disputes.py::test_two_sound_hosts_go_on_after_a_tie_with_a_third_that_has_died`, `tests/simulation/test_disputes.py::test_the_history_catches_a_faulty_side_that_is_left_alone`.

**Cost.** Each step in the stored history has one more field, `state`, of some 40 bytes. Steps that an earlier version recorded lack it, and still need a replica. Getting past the tie can take one more restore.
