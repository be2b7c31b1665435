# An eviction for a cut between two workers was late if the layout or the coordinator changed meanwhile

Severity: broken promise. Status: fixed.

**How it showed.** At a deadline of 5 s, a cut between two workers was reported after up to 8 s if the coordinator crashed or froze in that time, or if another worker died.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** Both workers still report, so the [roster](../deadline.md#the-roster) listed neither as silent, and no host hurried the election. Each new layout also restarted the time for which a worker had missed a peer.

**Fix.** Workers report how long they have really missed a peer, and keep watching it while they load a layout. A coordinator evicts at 0.8 deadlines of that, also in a quiesce, and the roster makes the hosts hurry.
Only time in which both ends were in touch with a coordinator counts, so a peer that returns from a freeze or a partition starts anew. If one end's host wins the election, the other end's deadline counts from the cut.
A hung call is known only at the end of its timeout, so [an election then is always too late](election-outlasts-the-rest-of-a-deadline.md).

**Test.** `tests/simulation/test_failovers.py::test_a_cut_between_two_workers_is_ended_in_time_although_the_layout_or_the_coordinator_changes`, `tests/coordinator/test_deadline.py::test_a_cut_between_two_workers_keeps_its_deadline_in_a_failover`

**Cost.** A worker that has missed a peer for 0.3 deadlines sends whole reports in place of short heartbeats.
