# An edited job took over the old job's state

Severity: wrong answer. Status: fixed.

**How it showed.** A run was stopped before its first checkpoint, and started again with another `--set`. It exited 0 with bits that neither job has, and `verify` passed. That took either a checkpoint with a manifest but no entry in the ledger, or workers that were frozen during the stop and then trained on.

**Found by.** An independent tester of the core.

**Cause.** After an ending without a checkpoint any edit is accepted, since all steps are computed again. But a start commits a whole checkpoint that it finds, and a stop of the coordinator's host need not end the launch.

**Fix.** An edit is refused if that launch has gone on. Otherwise it first takes the run from that launch in the ledger. Its pin notes the old job's last step, and no start commits a checkpoint up to there.

**Cost.** After such an edit, `join` waits 10 s or two deadlines before it launches.

**Test.** `tests/checkpoint/test_early_edits.py`
