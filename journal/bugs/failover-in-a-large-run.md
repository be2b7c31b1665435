# In a large run, a failover can evict healthy workers whose first packets are slow

Severity: broken promise. Status: cannot be fixed.

**How it showed.** A worker that takes over 0.9 deadlines to reach the new coordinator is evicted although its peers hear it. If all the first candidates were gone, the election started a deadline late. It can also be late on a crowded host without `CAP_SYS_NICE`, which no test shows.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** A slow first packet looks like a cut. Only a few hosts stand at once, to spare etcd.

**Fix.** Further hosts now stand in two more waves. The slow first packet cannot be helped. Until it arrives, the coordinator and the peers see exactly what they see of a worker that is cut off from that coordinator, which must be evicted by the deadline.
We tried waiting 1.3 deadlines for a worker that its peers hear. That spared the slow worker, and the cut-off one then missed its deadline.
An independent reader has checked this argument.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone` passes. `tests/coordinator/test_known_issues.py::test_a_large_run_evicts_no_worker_that_its_peers_hear_while_its_first_packets_are_slow` is expected to fail.

**Cost.** Raise `--deadline` on a slow network, and spread the hosts without workers over the racks.
