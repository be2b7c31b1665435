# A frozen host can undo a backup that needed no --forget-run

Severity: wrong answer. Status: fixed.

**How it showed.** It follows from [the fix for other backups](frozen-host-undoes-a-backup.md). If the backup had the run's last checkpoint, a `join` resumed it like any other directory.
A host that woke then brought later steps, which the history lacked, and which may have had other rates.

**Found by.** Its author, while fixing that bug.

**Cause.** etcd knew only the last checkpoint, so a starting host could not tell this from a resume after a kill, where the woken host's state is right.

**Earlier attempts.** In part. While the history has steps beyond that checkpoint, etcd's entry also says how far the coordinator's log has been written (`Unsaved` in `coordinator/registration.py`).
A directory with less of that log counts as an old copy. It needs `--forget-run`, which begins a timeline.

Checking the woken host's state against the history would not do. A coordinator that wakes first rewrites its last segment, and so puts its own steps into the backup.

What then remained: etcd has lost its data or was away, or the run was a `run`, or the backup is from about the last deadline before the host froze. Only that host then knows that the directory was further.
A starting host sees just what it sees after a kill. To begin a timeline there too would discard the only state of every host that is frozen or cut off whenever another starts.
Resume such a backup with `--from-save` and its newest step.

Left to try then: The argument covers only the starting host. The woken host could remember how far the log had been written (`LogEnd`), and drop its state, before it writes anything, if the store has less.

**Fix.** Whoever resumes a backup makes a new [launch](../launches.md), so nobody has to recognise it. The woken host finds that launch, or misses the last entry that it knew, and drops its state.

**Test.** `tests/agent/test_backups.py::test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state`, `tests/agent/test_backups.py::test_a_process_that_wakes_writes_no_log_into_a_backup`.

**Cost.** A cluster that is wholly frozen for 10 s while another host starts loses its unsaved steps.
