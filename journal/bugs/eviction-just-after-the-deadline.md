# Two simulated runs evict a worker just after the deadline

Severity: broken promise. Status: fixed.

**How it showed.** In seeds 2215 and 6000000824, a worker had been gone for over 5 s with no event.

**Found by.** `make simulate`.

**Cause.** In 6000000824 the coordinator withheld an eviction, since it lacked etcd and half of its workers. It was replaced 0.7 s before that worker's deadline ended.
Its successor gave every worker 0.7 s to find it, and waited on while others arrived. The watchers were new, and judge no silence from before their appointment.

In 2215 the simulated host was wrong. A worker woke and froze again before its network thread had run, and the host vouched for it. A real host sees only that thread's ticks.

**Fix.** A successor's waits end at 0.94 of a worker's deadline, if the last coordinator had gone on without it, and the tables show that it was missed for 0.6 deadlines while others were seen. The coordinator still needs its usual authority to report it.
We first went by the tables alone. After a long vacancy with no watcher, that evicted a healthy worker whose host came half a second after the others.
The simulated host goes by the network thread. The check is unchanged.

**Cost.** A worker that returns from a silence of over 0.94 deadlines, just after an election, is evicted and rejoins. A watcher would have done the same.

**Test.** `tests/simulation/test_clocks.py::test_a_withheld_eviction_keeps_its_deadline_in_a_failover`,
`tests/simulation/test_clocks.py::test_a_vacancy_in_which_nobody_watched_does_not_use_up_a_worker_s_deadline`,
`tests/simulation/test_clocks.py::test_a_worker_gets_no_new_deadline_if_it_stalls_again_before_its_network_thread_has_run`
