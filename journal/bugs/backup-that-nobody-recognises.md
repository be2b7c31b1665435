# A frozen host can undo a backup that needed no --forget-run

Severity: wrong answer. Status: open.

Fixed unless the backup lacks nothing that etcd knows of. The status is that of the rest.

**How it showed.** It follows from [the fix for other backups](frozen-host-undoes-a-backup.md). If the backup had the run's last checkpoint, a `join` resumed it like any other directory.
A host that woke then brought later steps, which the history lacked, and which may have had other rates.

**Found by.** Its author, while fixing that bug.

**Cause.** etcd knew only the last checkpoint, so a starting host could not tell this from a resume after a kill, where the woken host's state is right.

**Fix.** In part. While the history has steps beyond that checkpoint, etcd's entry also says how far the coordinator's log has been written (`Unsaved` in `coordinator/registration.py`).
A directory with less of that log counts as an old copy. It needs `--forget-run`, which begins a timeline.

Checking the woken host's state against the history would not do. A coordinator that wakes first rewrites its last segment, and so puts its own steps into the backup.

**What remains.** etcd has lost its data or was away, or the run was a `run`, or the backup is from about the last deadline before the host froze. Only that host then knows that the directory was further.
A starting host sees just what it sees after a kill. To begin a timeline there too would discard the only state of every host that is frozen or cut off whenever another starts.
Resume such a backup with `--from-save` and its newest step.

**Left to try.** The argument covers only the starting host. The woken host could remember how far the log had been written (`LogEnd`), and drop its state, before it writes anything, if the store has less.

**Test.** `tests/agent/test_backups.py::test_a_backup_that_has_the_last_checkpoint_begins_a_timeline_too`, `tests/agent/test_backups.py::test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state`.
`tests/agent/test_backups.py::test_so_does_one_that_lacks_nothing_that_etcd_knows_of` is expected to fail.

**Cost.** The entry in etcd is rewritten once in each deadline, so etcd should compact its history. If you delete or shorten the last file in `history/` after a kill, a `join` needs `--forget-run` too.
