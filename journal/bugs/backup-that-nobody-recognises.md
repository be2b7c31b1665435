# A frozen host can undo a backup that needed no --forget-run

Severity: wrong answer. Status: open.

**How it showed.** It follows from [the fix for other backups](frozen-host-undoes-a-backup.md), and was not run with real hosts. If the backup has the run's last checkpoint, or etcd
and the hosts' notes are lost, a `join` resumes it like any other directory. A host that wakes then brings later steps, which the history lacks, and which may have had other rates.

**Found by.** Its author, while fixing that bug.

**Cause.** A starting host sees nothing that tells this from a resume after a kill, where the woken host's state is right.

**Fix.** Not made. A fix left to try: refuse the state of a worker whose coordinator has no log in the store. But a coordinator that was elected during an outage of the store has none either.
Resume a backup with `--from-save` and its newest step, which begins a timeline.

**Test.** `tests/agent/test_backups.py::test_a_backup_that_has_the_last_checkpoint_begins_a_timeline_too` is expected to fail.

**Cost.** None.
