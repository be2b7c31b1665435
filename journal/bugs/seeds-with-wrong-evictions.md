# In a few simulated runs, an eviction is needless or late

Severity: broken promise. Status: open.

**How it showed.** With seeds 8000000583 and 8000002322, a new coordinator was cut off from etcd at once, and a rival won the same term. The rival reported a healthy worker of the first one's side.
With seed 10000001634, a frozen worker was not evicted within the deadline, after a failover and a pause of the successor.
With seed 6000000764, four relays were lost within 5 s, and a worker of one got no `evicted` event in time. That seed shows it at 11de66a, and has had other events since four checkpoints are kept.

**Found by.** The simulation.

**Cause.** Not traced. The first three may be cases of [evictions without etcd](evictions-need-etcd-in-a-failover.md) and of [the late election](election-outlasts-the-rest-of-a-deadline.md). All four also fail at e7dbdb3.

**Fix.** None was attempted.

**Test.** `tests/simulation/test_regressions.py::test_a_seed_with_many_quick_faults_has_only_the_evictions_that_are_owed` has these seeds. They pass since [the ledger](../ledger.md) made fewer requests to the store, which changed their faults. Nothing was fixed, and five other seeds are expected to fail:

| seed | what happens |
|---|---|
| 8000008065 | As with 8000000583: a new coordinator loses etcd at once, a rival wins the same term, and a healthy worker is reported. |
| 6000000340 | As with 6000000764: hosts change their relays often, and a stopped worker gets no `evicted` event in time. |
| 8000004552 | After a partition and a pause of the coordinator, which then loses etcd, a worker is evicted as deaf although it was only probed. It may have another cause. |
| 48000000535 | A lost worker is not evicted within the deadline. |
| 22000000177 | After a failover, a host is evicted for errors that were the job's own or transient. It may have another cause. |

Three of 16,600 runs with up to five workers failed so, from 8000000000 and 10000000000 on. Those take about 0.1 s each, so search them first.

**Cost.** `make simulate` fails at 6000000340, 22000000177 and 48000000535.
