# Where two faults look alike, an eviction is late in one or false in the other

Severity: broken promise. Status: cannot be fixed.

**Found by.** `make simulate` and independent testers.

**Cause.** A process acts on its inputs alone. Each row has two runs in which it gets the same inputs until the deadline ends. The promise demands an event in
the first and forbids it in the second, so every design breaks it in one of them. No bit and no checkpoint depends on the event.

| an event is due | the same inputs, and none is | we choose |
|---|---|---|
| Most hosts die with etcd. The coordinator trains on, and the store shows no rival. | One cut parts the coordinator and the store from the others and etcd. They elect a rival, and train on. | Late. A warning names the workers within the deadline. |
| Half of the hosts die while etcd is away. | The halves are parted. One lacks etcd and the other the store. | In time, so each side of that cut reports the other. |
| The other hosts die while etcd is away, and one with most of the workers is left. | That host is cut off from them and etcd. | In time, on that host only. A coordinator that heard those workers does not repeat it. |
| A winner misses most workers, which have died. | It was cut off from them before it won. Their doubt takes up to three doubt timeouts to show. | Late by that time, for each winner in a row. |
| A host dies, and 0.78 deadlines later so do the coordinator and all watchers. | That host wakes after 0.79 deadlines, just as the surviving host is cut off. | Late, until the doubt in etcd has stood. A living host reports its own frozen worker in time. |
| In a large run, a running worker is cut off from a winner that neither was a watcher nor ran the last coordinator. Those stand first. | Its first packet on that unused path takes over a deadline. | Late: it gets 1.8 deadlines, since a whole relay's workers would go with it. |
| A host is cut off from etcd for good, and so never finds the new coordinator. | It gets etcd back after a deadline. | In time. |
| A link is broken at one end. | It is broken at the other. | The end with more cuts of late, or else one that has been silent. So a first cut can go against the healthy one. |
| A link is broken, and one end keeps stalling. | The link is sound, and that end is never awake when a ping is due. | Late, until three stalls have passed. |

**Test.** `tests/simulation/test_known_issues.py` has an expected failure for each row but two. The third is a step of
`tests/simulation/test_authority.py::test_a_new_coordinator_repeats_no_eviction_of_a_worker_that_it_was_hearing`, and the sixth is in
`tests/coordinator/test_large_runs.py::test_a_successor_evicts_on_time_while_a_large_run_still_gathers`.
`tests/simulation/test_authority.py::test_a_coordinator_that_may_be_cut_off_names_the_workers_that_it_goes_on_without` passes.
