# A host with the old `--dir` resumes the copy that a move left behind

Severity: broken promise. Status: open.

**How it showed.** A stopped run was copied to another disk and trained on. Later a host with the old path started first, and resumed the stale copy. The real directory was then refused as a copy, though not harmed.

**Found by.** An independent tester of the operator's tools.

**Cause.** etcd remembers the last checkpoint for each path, and not for the run.

**Fix.** The refusal now names this cause. Left to try: remembering it for the run, which would also refuse a deliberate resume of an older copy.

**Test.** `tests/agent/test_backups.py::test_the_copy_that_a_move_left_behind_is_not_resumed` is expected to fail.

**Cost.** Stop that host, and rename the old directory.
