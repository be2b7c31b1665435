# A --forget-run that was left on the line acted again

Severity: lost work. Status: fixed.

**How it showed.** A backup was trained to the step that had been forgotten, so etcd's entry had the same name again. A host without its mount then began a new run, which locked the real one out.

**Found by.** An independent tester of the operator's tools.

**Cause.** The name of a checkpoint could recur, and it counted whatever `--dir` held.

**Fix.** That name now counts only if `--dir` holds the same run. And forgetting it [begins a timeline](frozen-host-undoes-a-backup.md), which is part of every later name.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_last_entry.py::test_the_flag_lets_in_one_backup_once_and_nothing_beside_a_live_run`

**Cost.** None.
