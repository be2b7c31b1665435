# A host from before the salted keys is not told why it cannot join

Severity: crash or hang. Status: fixed.

**How it showed.** A host of fae5830 joined a run that fae5830 had begun and that today's hosts had resumed. It printed `started`, and then nothing. The run trained on.
When it was made to win an election, the others replaced it after 5 s, and lost no step.

**Found by.** A trial of fae5830 beside today's hosts.

**Cause.** The keys of the connections now have [a salt](copies-of-a-run-share-their-keys.md), so its handshake fails. Before that change, it got the coordinator's refusal and exited 2.

**Fix.** Hosts of two versions no longer meet, so the second port and the other code for old hosts are gone. A [launch](../launches.md) records its protocol, and a starting host that finds another is refused, with both numbers.
A host of this version also refuses to start beside a live run from before the ledger. The older code cannot be changed: stop all hosts before you upgrade any.

**Test.** `tests/agent/test_launch_search.py::test_a_host_of_another_version_is_refused`, `tests/agent/test_launch_search.py::test_a_live_run_that_has_no_ledger_is_left_alone`.
