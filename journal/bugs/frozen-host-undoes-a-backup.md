# A host that was frozen undid a backup that had been put back

Severity: wrong answer. Status: fixed.

**How it showed.** A backup of step 20 was resumed with `--forget-run`, and with a lower rate from step 45. A frozen host woke with step 201, and the run took that state.
It reported a wrong step, and could never be resumed. With the same job, the history lacked 138 steps.

**Found by.** An independent tester of the operator's tools.

**Cause.** `--forget-run` only rewrote etcd's entry. To the run, the woken host was just further.

**Fix.** The flag now begins a timeline after the one that it forgets, as [`--from-save` does](old-host-undoes-from-save.md), and before the entry changes (`agent/joining/going_back.py`).
The first version of this let a woken process write one segment of its log into the backup, which failed `verify`. So the timeline also discards the steps that the backup lacked.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_backups.py::test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state`,
`tests/agent/test_backups.py::test_a_process_that_wakes_writes_no_log_into_a_backup`

**Cost.** A backup uses up one of the run's 400 timelines. The `started` event of that timeline has `discards_from`. A backup that [no host can recognise](backup-that-nobody-recognises.md) is not protected.
