# If several faults overlap, an eviction can be late, missing or false

Severity: broken promise. Status: open.

**How it showed.** Eight seeds of `make simulate` fail its checks of evictions. In none had a bit gone wrong or a checkpoint been lost by then.

| seed | cause |
|---|---|
| 26924 | Most workers freeze as etcd goes away. The coordinator dies just after etcd is back, before it has released their events. Its successor must again rule out that it is cut off itself. |
| 36318 | The coordinator is cut off for 2 s, and meanwhile all other hosts die. Its lease is still unconfirmed 3.5 s after the cut has ended, so it withholds their events. Why the lease stays so was not traced. |
| 6000002030 | A worker stalls, and then all hosts are stopped. The coordinator exits before that worker's deadline, and no table of its successor names the worker. Since a commit makes fewer requests, this seed draws other faults and passes. |
| 6000002784 | A worker's host is cut off one way during its stall. It wakes, sends a few reports with the stamp of a ping that had waited, and falls silent. Its deadline counts from that stamp, and no longer from the stall. |
| 6000002898 | All of a run with 319 workers is stopped. A host that had stalled then wins the election, with the old layout. It has not yet given up a worker that had left properly when the check demands that. The check may be what is wrong here. It now passes too, with no fix. |
| 57517 | In a one-way partition, a newcomer's host evicts a worker of its own side, which the coordinator has evicted already. |
| 59981 | In a one-way partition, a host evicts the coordinator's own workers. One of them later stops, just before that verdict arrives, and gets no event of its own. |
| 63673 | A host freezes 0.05 s after a one-way cut has ended. One of its two workers is evicted in time for the cut, and the other is not. |

The last three rows are what the transcripts show. They were not traced through the code.

**Fix.** None was built.

**Test.** `tests/simulation/test_regressions.py::test_a_seed_with_overlapping_faults_has_its_evictions_in_time` is expected to fail. Seeds 6000002030 and 6000002898 now draw other timings and pass, so their cause has no test, although it is not fixed.
