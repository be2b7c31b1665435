# In a few simulated runs, an eviction is needless or late

Severity: broken promise. Status: fixed.

**How it showed.** With seeds 8000000583 and 8000002322, a new coordinator was cut off from etcd at once, and a rival won the same term. The rival reported a healthy worker of the first one's side.
With seed 10000001634, a frozen worker was not evicted within the deadline, after a failover and a pause of the successor.
With seed 6000000764, four relays were lost within 5 s, and a worker of one got no `evicted` event in time. That seed shows it at 11de66a, and has had other events since four checkpoints are kept.

**Found by.** The simulation.

**Cause.** Several. The seeds below failed at 8afb2cf. Any change of timing gives a seed other faults, so that they pass now proves little.

**Fix.**

| seed | cause | fix |
|---|---|---|
| 8000008065 | Two coordinators won the same term. The first lacked etcd, and its hosts went over only to a rival with a higher generation. | They go over to whichever other coordinator etcd names. |
| 6000000340 | Relays were lost one after another, and the coordinator withheld an eviction. We did not trace why. | [The watchers](../watchers.md) evict while most hosts answer. [Otherwise it can remain late](evictions-need-etcd-in-a-failover.md). |
| 8000004552 | Probably, an eviction for deafness was withheld, and reported when the worker heard the coordinator again. | A withheld eviction of any kind waits while its worker is in touch. |
| 48000000535 | A newcomer reported to a paused coordinator, and froze. The successor's roster lacked it. | All hosts' tables are merged. |
| 22000000177 | The job's own error in a later step counted as a host's third fault. | Only errors in steps that have been completed count. |

**Test.** `tests/simulation/test_regressions.py::test_a_seed_with_many_quick_faults_has_only_the_evictions_that_are_owed`, `tests/simulation/test_watchers.py::test_a_winner_of_an_earlier_generation_reports_no_worker_of_a_coordinator_without_etcd`, `tests/coordinator/test_blame.py::test_an_error_in_a_step_that_nobody_has_completed_counts_against_no_host`
