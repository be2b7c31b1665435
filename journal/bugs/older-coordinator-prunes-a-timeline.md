# A coordinator of fae5830 that wakes alone prunes a later timeline's checkpoints

Severity: lost work. Status: fixed.

**How it showed.** As in [the other case](older-host-undoes-from-save.md), but the frozen host was the coordinator, and woke when no new host was up. It trained on for 400 steps, and deleted
both checkpoints of timeline 1. Its own did not count, so a resume reported damage.

**Found by.** Its author, while fixing that case.

**Cause.** It finds no rival in etcd, so it stays the coordinator, and does not look for the marker until it needs a checkpoint. Its clean-up deletes all older files in `saves/`.

**Fix.** The older code cannot be changed, but it deletes shards in the order of their paths, and stops at a name that Python calls unprintable. So before a run of revision 1 goes back, it gets two empty files with a no-break space in their names, which sort first (`stop_older_versions`).
The older coordinator can still delete manifests, but a later timeline's receipts hold copies of those that it needs.

Another folder for the later timelines' shards would not have protected the checkpoint that the run went back to. A claim that never expires would be lost with etcd's data.

**Test.** `tests/agent/test_backups.py::test_a_timeline_s_checkpoints_are_out_of_an_older_version_s_reach`. It was also tried with a real host of fae5830, in a directory and on S3.

**Cost.** Two odd folders in `saves/`. The older coordinator warns that it cannot clean up, and fills the store with checkpoints that do not count until it is ended or replaced. It may prune those from before the one that the run went back to.
