# A copy that was mounted at the original's path took the live original down

Severity: lost work. Status: fixed.

**How it showed.** Two containers mounted a run and its copy at one path. The copy joined with `--from-save`. The original dropped 51 unsaved steps, and was then refused as an old copy.

**Found by.** An independent tester of [an earlier fix](copy-takes-the-original-down.md).

**Cause.** A host with the coordinator's own path skipped the check for copies.

**Fix.** If such a host has neither the live coordinator's log nor its status, it waits as for a late mount, and then exits 2.
It is let in if it has a later checkpoint than etcd knows, or if etcd's entry is missing or only one host has started since it was made. The copy may then be the coordinator's.
[A later fix](fresh-copy-of-a-live-run.md) covers most of those cases.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_it_is_let_in_once_the_mount_has_covered_it`.

**Cost.** A backup that is resumed under a dead or frozen coordinator waits for that claim to expire. Of two directories with the same last checkpoint, the one that has the coordinator counts as the run.
