# A coordinator that was cut off reported the healthy workers as evicted

Severity: broken promise. Status: fixed.

**How it showed.** Its host printed those events, and the history kept them. If it only could not receive, the other hosts printed them too. If it was cut off when it won, the others also stood still for over a deadline, and the real eviction came after two.

**Cause.** The coordinator took every silence for the worker's fault, and made way only for workers that it had heard before.

**Fix.** It [suspects itself first](../deadline.md#a-coordinator-suspects-itself).

**A fault in this fix.** An independent audit showed that, while etcd was away, a coordinator never reported the other of two hosts, or any dead half of a run. Before the fix those events came in time.
It now asks the store, where a rival would have written its status, and reports them if there is none. In [two cases](store-hides-a-rival.md) it can thus still report healthy workers.
See `test_dead_hosts_are_reported_without_etcd_if_the_store_shows_no_rival`, and the test after it, in `tests/simulation/test_failovers.py`.

**Test.** `tests/simulation/test_failovers.py::test_a_winner_that_is_cut_off_reports_nobody_and_makes_way`, `tests/simulation/test_failovers.py::test_every_pair_of_faults_keeps_the_promise`, `tests/coordinator/test_deadline.py::test_a_coordinator_that_is_cut_off_reports_no_healthy_worker`

**Cost.** If half of the hosts are lost while etcd is away, their `evicted` events wait for the store's answer, or for etcd. Training does not.
