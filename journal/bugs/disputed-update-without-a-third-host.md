# A disputed update can be kept if no third host can check it

Severity: wrong answer. Status: fixed.

**How it showed.** Two workers of one host make the same wrong update, and outvote the only other host of their group. The run goes on with wrong bits, unless a spot check finds them.

**Found by.** Its author, while fixing [the cases with more hosts](one-host-decides-a-dispute.md).

**Cause.** Votes were counted by worker unless two other hosts agreed.

**Fix.** In a group of several hosts, votes are counted by host. Two hosts that differ are a tie, however many workers each has, and the workers of one host cannot confirm each other.

**Test.** `tests/simulation/test_disputes.py::test_a_wrong_update_that_one_replica_has_disputed_is_not_kept`, `tests/coordinator/test_bad_hosts.py::test_two_workers_of_one_host_do_not_outvote_the_only_other_host`

**Cost.** By the votes, this looks just like a sound host beside a faulty one with a single worker. So one wrong update on that worker now evicts the whole group and costs a restore.
If that host is lost in the tie, [the run pauses](last-side-with-two-workers-ends-the-run.md). If the fault lasts, and there is no third host, the run ends with status 1 and names both. It used to finish. Remove the bad host, and resume.
