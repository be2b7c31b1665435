# A coordinator of fae5830 that wakes alone prunes a later timeline's checkpoints

Severity: lost work. Status: fixed.

**How it showed.** As in [the other case](older-host-undoes-from-save.md), but the frozen host was the coordinator, and woke when no new host was up. It trained on for 400 steps, and deleted
both checkpoints of timeline 1. Its own did not count, so a resume reported damage.

**Found by.** Its author, while fixing that case.

**Cause.** It finds no rival in etcd, so it stays the coordinator, and does not look for the marker until it needs a checkpoint. Its clean-up deletes all older files in `saves/`.

**Fix.** The older code cannot be changed, but it deletes shards in the order of their paths, and stops at a name that Python calls unprintable. So before a run of revision 1 goes back, it gets two empty files with a no-break space in their names, which sort first (`stop_older_versions`).
The older coordinator can still delete manifests, but a later timeline's receipts hold copies of those that it needs.

Another folder for the later timelines' shards would not have protected the checkpoint that the run went back to. A claim that never expires would be lost with etcd's data.

**Since then.** The ledger replaced that code, and an independent reader found the bug again with a frozen host of 11de66a: it deleted three of four checkpoints. That version looks for a finding before each commit and clean-up,
so a conversion now leaves one that says "Upgrade this host" (`checkpoint/ledger/older_hosts.py`). A real host of 11de66a then exited 2 and deleted nothing.

A coordinator of format 1 looks for no finding, so a conversion from that format also leaves the two unprintable names. Its ledger names only manifests that are not called `manifest.json`, and the first entry copies the older ones.
A first start with `--from-save`, which used to convert a run without any of this, now does the same.

A real host of 31758e7 was frozen at step 12, and woke after the converted run had stopped. Before the fix, it deleted a checkpoint's manifest within ten steps. With the fix it trained to step 90, warned that it could not remove old saves, and
every checkpoint of the ledger stayed whole. That was tried in a directory, on an S3 server, and with a converted run that had saved nothing yet.
The woken host's own checkpoints do not count, so `verify` fails on its `saved` events. One that froze in the middle of a clean-up still finishes deleting the old checkpoint that it had begun to prune.

**Test.** `tests/checkpoint/test_older_formats.py::test_a_coordinator_of_format_2_that_wakes_finds_a_reason_to_stop_and_this_version_does_not` and
`tests/checkpoint/test_older_formats.py::test_a_coordinator_of_format_1_that_wakes_deletes_no_checkpoint`.
