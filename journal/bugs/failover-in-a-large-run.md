# In a large run, a failover can evict healthy workers whose first packets are slow

Severity: broken promise. Status: fixed.

**How it showed.** A worker that takes over 0.9 deadlines to reach the new coordinator is evicted although its peers hear it. If all the first candidates were gone, the election started a deadline late. It can also be late on a crowded host without `CAP_SYS_NICE`, which no test shows.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** A slow first packet looks like a cut. Only a few hosts stand at once, to spare etcd.

**Fix.** A stalled or isolated worker is now evicted by [the watchers](../watchers.md), over connections that are already open, however late the election is. A watcher also [stands first](../watchers.md#a-large-runs-gathering), so that the winner's paths are open. Any other winner gives a worker that the watchers see 1.8 deadlines to reach it.

That at first held only above 250 workers, so between 33 hosts and that size the bug remained. Its test has 104 hosts, and passed by its seed: four of eight others failed, which showed when the timing changed.
The rule now holds wherever hosts take turns to connect, and twelve seeds pass.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_large_run_evicts_no_worker_that_the_watchers_see_while_its_first_packets_are_slow`, `tests/simulation/relayed/test_heartbeats.py::test_no_healthy_worker_is_evicted_in_a_failover_although_first_packets_take_most_of_a_deadline`

**Cost.** If no watcher wins in a large run, a worker that reaches the other hosts but not the new coordinator is reported only after those 1.8 deadlines. Training waits one deadline for it at most, unless it holds the last copy of a layer.
