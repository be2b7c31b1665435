# `save`, `stop` and `drain` took silence for an answer

Severity: wrong answer. Status: fixed.

**How it showed.** In a split, `save` confirmed the old step of a paused side. `stop` took an earlier stop for its own. It called a live run dead from a machine that had only S3, and also after a drain without etcd.
It exited 2 if the store was away as it began. Ctrl-C left its order standing without a word, and hosts that resumed a stopped run obeyed the old order again.
Two of the tester's leads showed in tests: `drain MACHINE` in a failover missed a host that had yet to find the new coordinator, and a late order deleted those of a later launch.

**Found by.** An independent tester of the operator's tools, which is a model.

**Cause.** Each decided by what it could not see.

**Fix.** [Each now needs evidence](../what-an-order-owes.md#silence-in-both-directions). A `Stop` names its launch, and no host joins a launch that has one.

**Cost.** From another machine, a run that was killed is called dead only after twelve deadlines.

**Test.** `tests/observe/test_operating.py`, and in `tests/simulation/test_orders.py`, `test_the_smaller_side_of_a_split_confirms_no_old_step` and `test_a_run_whose_hosts_wait_for_etcd_is_live`.
