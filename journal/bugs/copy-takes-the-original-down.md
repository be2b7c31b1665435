# A copy of a run's directory that used the same etcd took the live original down

Severity: lost work. Status: fixed.

**How it showed.** With `--from-save`, the copy made the original's hosts drop their unsaved steps, and start again for ever. Without the flag its host joined the original, which exited 1 three checkpoints later.

**Found by.** An independent tester of the operator's tools.

**Cause.** A copy keeps the run's id, and so shares its claim in etcd.

**Fix.** A claim now says whether its coordinator has written history. A starting host with another path for `--dir` exits 2 if it lacks that log, or the checkpoint that etcd has for the coordinator's path (`agent/copies.py`).
A host that started before there was a coordinator checks the first one. The refusal of another token now mentions copies. [A fresh copy of a live run](fresh-copy-of-a-live-run.md) lacks neither.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_backups.py::test_a_copy_that_goes_back_with_the_same_etcd_is_refused`, `tests/agent/test_launch_search.py::test_a_copy_that_lacks_nothing_is_kept_out`

**Cost.** The claim has `has_log`. A host with another path waits up to 5 s for a coordinator that has written nothing yet, and exits 2 if its mount hides a new file for that long.
