# A host with the old `--dir` resumes the copy that a move left behind

Severity: broken promise. Status: fixed.

**How it showed.** A stopped run was copied to another disk and trained on. Later a host with the old path started first, and resumed the stale copy. The real directory was then refused as a copy, though not harmed.

**Found by.** An independent tester of the operator's tools.

**Cause.** etcd remembers the last checkpoint for each path, and not for the run.

**Earlier attempts.** The refusal now names this cause. Left to try: remembering it for the run, which would also refuse a deliberate resume of an older copy.

**Fix.** etcd remembers the ledger's last entry for the run, at whatever path. A directory that lacks it makes no launch.

**Test.** `tests/agent/test_last_entry.py::test_a_backup_or_the_copy_that_a_move_left_behind_needs_the_flag`.

**Cost.** To resume an older copy on purpose with the same etcd needs `--forget-run`.
