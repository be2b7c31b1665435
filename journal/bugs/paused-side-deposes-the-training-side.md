# A paused side challenges a smaller side that trains, again and again

Severity: crash or hang. Status: fixed.

**How it showed.** Under `--checks all`, a host with three workers was cut off from two hosts with one each. All reached etcd. Only the two could train, and there were two elections every four deadlines.

**Found by.** An independent tester of clusters under faults.

**Cause.** `Standing.outranks` compares numbers of workers, and counts those of a paused side too.

**Fix.** A host whose side could not train challenges no coordinator that can. [The design](../which-side-leads.md) has the costs.

**Test.** `tests/simulation/test_sides.py::test_a_paused_side_does_not_challenge_a_coordinator_that_trains`.
