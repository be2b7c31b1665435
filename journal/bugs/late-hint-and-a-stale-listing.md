# A late write and a stale listing together hid the newest checkpoint

Severity: lost work. Status: fixed.

**How it showed.** After `saved 3`, a stage died with the coordinator, and the successor restored step 2.

**Found by.** The simulation, with seed 41000000245.

**Cause.** A delayed write set `newest-save.json` back to step 2. The listings of the checkpoints and of the history, which make up for that, were stale on the successor's host.

**Fix.** Before a commit writes the hint, it creates a link in `next-save/`, which is named after the previous checkpoint and holds the new step. A link is written only once, so no late write can change it. A reader follows the links by name from the hint.
The step at their end counts only if it has a receipt, so a damaged link cannot stop a run. An earlier directory has no links, and gets its first with its next checkpoint.
The extra requests moved the simulation's draws, and five of its tests then failed. The faults were [in those tests](../changed-tests.md#after-the-links-between-checkpoints).

**Test.** `tests/checkpoint/test_counting.py::test_the_newest_checkpoint_is_found_although_the_snapshot_was_set_back_and_listings_are_stale`, `tests/checkpoint/test_counting.py::test_an_overtaken_commit_does_not_hide_the_newer_checkpoint`

**Cost.** Each commit makes one more write and two more reads, and each count of the checkpoints one more read. Each checkpoint leaves a file of a few bytes for good, since a write may be late by any time.
