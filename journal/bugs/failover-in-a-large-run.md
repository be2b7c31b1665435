# In a large run, a failover can evict healthy workers whose first packets are slow

Severity: broken promise. Status: open.

**How it showed.** A worker that takes over 0.9 deadlines to reach the new coordinator is evicted although its peers hear it. If all the first candidates were gone, the election started a deadline late. It can also be late on a crowded host without `CAP_SYS_NICE`, which no test shows.

**Cause.** A slow first packet looks like a cut. Only a few hosts stand at once, to spare etcd.

**Fix.** Further hosts now stand in two more waves. A slow first packet is still taken for a cut, since a worker that is really cut off from the coordinator looks the same and must be evicted by then.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone` passes. `tests/coordinator/test_known_issues.py::test_a_large_run_evicts_no_worker_that_its_peers_hear_while_its_first_packets_are_slow` is expected to fail.

**Cost.** Raise `--deadline` on a slow network, and spread the hosts without workers over the racks.
