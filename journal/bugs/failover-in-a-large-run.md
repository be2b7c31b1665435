# In a large run, a failover can evict healthy workers or start a deadline late

Severity: broken promise. Status: open.

**How it showed.** A worker that takes over 0.9 deadlines to reach the new coordinator is evicted although its peers hear it. If all the first candidates are gone, the election starts a deadline late. It can also be late on a crowded host without `CAP_SYS_NICE`, which no test shows.

**Cause.** A slow first packet looks like a cut. Only a few hosts stand at once, to spare etcd.

**Fix.** None was attempted. Further hosts could stand in several waves.

**Test.** `tests/coordinator/test_known_issues.py::test_a_large_run_evicts_no_worker_that_its_peers_hear_while_its_first_packets_are_slow`, `tests/coordinator/test_known_issues.py::test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone` are expected to fail.

**Cost.** Raise `--deadline` on a slow network, and spread the hosts without workers over the racks.
