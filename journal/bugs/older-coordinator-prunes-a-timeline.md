# A coordinator of fae5830 that wakes alone prunes a later timeline's checkpoints

Severity: lost work. Status: open.

**How it showed.** As in [the other case](older-host-undoes-from-save.md), but the frozen host was the coordinator, and woke when no new host was up. It trained on for 400 steps, and deleted
both checkpoints of timeline 1. Its own did not count, so a resume reported damage.

**Found by.** Its author, while fixing that case.

**Cause.** It finds no rival in etcd, so it stays the coordinator, and does not look for the marker until it needs a checkpoint. Its clean-up deletes all older files in `saves/`.

**Fix.** Not made, since the older code cannot be changed. A claim that never expires would make it resign, but today's hosts would take that for a live run, and it is lost if etcd is emptied.
A fix left to try: keep the checkpoints of such a run's later timelines outside `saves/`, which changes the format.

**Test.** `tests/agent/test_backups.py::test_a_timeline_s_checkpoints_are_out_of_an_older_version_s_reach` is expected to fail.

**Cost.** End all hosts of the older version before you use `--from-save`.
