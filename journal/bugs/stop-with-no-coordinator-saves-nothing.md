# A stop saves nothing if the coordinator is gone and etcd is away

Severity: lost work. Status: open.

**How it showed.** etcd and the coordinator were killed, and then the host got SIGTERM. Its workers held the whole state, and it exited with only a warning. The same follows if the coordinator's host is stopped first, just after etcd has gone silent and before a request to it has timed out.

**Cause.** Only a coordinator can commit a checkpoint, and only etcd can elect one.

**Fix.** None. It would take an election without etcd. The steps since the last checkpoint are computed again, with the same bits. Bring etcd back before stopping such a run.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone`, which is expected to fail.

**Cost.** None.
