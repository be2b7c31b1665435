# A firewall that rejects connections caused two elections a second

Severity: crash or hang. Status: fixed.

**How it showed.** One host's connections to and from the others were refused, and not dropped. There were 66 coordinators in 40 s, and no checkpoint.

**Cause.** A refused connection counted as proof that the coordinator had died.

**Fix.** It counts only for a port that has answered this host, or that is on its own machine. Otherwise the host doubts the claim, and a live coordinator clears the doubt.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_one_host_that_cannot_reach_a_live_coordinator_does_not_replace_it`.

**Cost.** A coordinator that dies before a host has reached it is replaced as a frozen one is, after 0.3 deadlines. A firewall that resets an open connection to the coordinator can still cause one election, and a second to undo it.
