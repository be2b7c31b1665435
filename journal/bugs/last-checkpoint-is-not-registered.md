# etcd often missed a run's last checkpoint, so an old copy was resumed in silence

Severity: lost work. Status: fixed.

**How it showed.** A run finished at step 40. In 4 of 8 tries, the same host then resumed a copy of step 10 that lay beneath a late mount.

**Found by.** An independent tester of the operator's tools.

**Cause.** Threads wrote etcd's entry and the host's note every half second, and their processes did not wait for them. A host also ignored its note if etcd had an entry.

**Fix.** The coordinator and the agent write once more as they exit. A starting host uses its note if that is later than the entry, unless the run is live.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_backups.py::test_the_last_checkpoint_is_registered_and_noted_however_soon_the_run_ends`,
`tests/agent/test_last_entry.py::test_a_host_s_note_counts_if_etcd_missed_a_checkpoint_but_not_once_it_was_forgotten`

**Cost.** A coordinator's exit waits up to 2 s for an etcd that has just stopped answering. If all hosts are killed within half a second of a checkpoint, only the one before it is remembered.
