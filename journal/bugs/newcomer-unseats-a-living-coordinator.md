# A new host replaced a live coordinator whose lease had lapsed

Severity: crash or hang. Status: fixed.

**How it showed.** The coordinator's host was cut off from etcd only. A new host found no claim, won, and trained old steps again beside the others.

**Cause.** Only hosts that have lost their coordinator look in etcd, so nobody contested the election.

**Fix.** A starting host that finds no claim first tries the coordinator that the status names, if that is live and has the same etcd. It joins that run.

**Test.** `tests/agent/test_newcomers.py::test_a_newcomer_joins_a_live_coordinator_whose_lease_has_lapsed`.

**Cost.** After all hosts were killed, the first election waits a deadline, and 5 s at most, unless the old coordinator's port refuses connections.
