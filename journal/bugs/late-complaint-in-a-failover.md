# An eviction for a cut between two workers, or for a hung call, is late if the coordinator changes meanwhile

Severity: broken promise. Status: open.

**How it showed.** At a deadline of 5 s, a cut between two workers was reported after up to 8 s if the coordinator crashed or froze in that time. A hung call was reported after 5.9 s if the coordinator froze 4.25 s into it.

**Cause.** Both workers still report, so the [roster](../deadline.md#the-roster) lists neither as silent, and no host hurries the election. Each new layout also restarts the time for which a worker has missed a peer. A hung call is known only at 0.97 deadlines.

**Fix.** Not made. Letting a peer's silence run on across layouts would take a peer that is still loading, or reconnecting after a partition, for cut off. Workers would have to go on pinging a silent peer between layouts, and report it early enough for the roster to carry the pair.

**Test.** `tests/simulation/test_known_issues.py::test_a_worker_that_still_reports_is_evicted_in_time_although_the_coordinator_freezes` is expected to fail.

**Cost.** The run stands still for up to another 0.6 deadlines.
