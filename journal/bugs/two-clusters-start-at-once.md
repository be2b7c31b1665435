# Two clusters that start at once both train in one directory

Severity: wrong answer. Status: fixed.

**How it showed.** Two `join`s with an etcd each started together on a stopped run. Their rates differed, and both reported the same steps with other losses. One failed at the next checkpoint, and `verify` failed.

**Found by.** An independent tester of the operator's tools.

**Cause.** Neither has a status yet when the other [looks for one](second-cluster-in-a-live-dir.md). So it is if the first is frozen or in a failover just then, or if the second's etcd has had this run before.

**Earlier attempts.** In part, as in that file. Left to try: a coordinator that keeps finding a status of another etcd resigns. It must tell that from a partition of one cluster whose hosts spell their etcd differently, where both sides must go on.

**Fix.** Only one of them can append the next [launch](../launches.md) to the ledger, and the other waits. A cluster that was frozen while another launched can write nothing more, and its hosts start again.

**Test.** `tests/agent/test_backups.py::test_nor_do_two_clusters_go_on_if_neither_saw_the_other_at_its_start`, `tests/agent/test_backups.py::test_of_two_hosts_that_start_at_once_one_launches_and_the_other_joins_or_waits`.
