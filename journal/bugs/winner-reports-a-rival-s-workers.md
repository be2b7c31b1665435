# A winner reports the workers that still follow a coordinator without etcd

Severity: broken promise. Status: open.

**How it showed.** The coordinator lost etcd and one host. That host elected another, which reported the other hosts' workers as evicted while they trained on with the first.

**Found by.** The simulation, once it looked for false evictions in every run (seeds 64 and 353).

**Cause.** A host that hears its coordinator never looks in etcd. The winner has etcd, so it trusts itself, and to it those hosts look dead.

**Fix.** None yet, and none was tried. The store does not help, since the earlier coordinator's status shows only while it is ahead. Hosts could watch etcd while their coordinator lacks it, and follow the winner. But then [a newcomer that nobody can reach](unreachable-newcomer-keeps-the-leadership.md) could stop a healthy run.

**Test.** `tests/simulation/test_known_issues.py::test_a_winner_reports_no_worker_that_still_follows_a_coordinator_without_etcd` is expected to fail. The simulation excuses this case.

**Cost.** False `evicted` events on the winner's side and in `history`.
