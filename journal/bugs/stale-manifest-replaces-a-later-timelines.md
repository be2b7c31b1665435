# After going back, a woken process could replace a manifest with the abandoned one

Severity: lost work. Status: fixed.

**How it showed.** An independent audit wrote the old timeline's manifest of a step over the new timeline's. The next clean-up deleted the new shards, and
a restore chose the checkpoint that the run had left behind.

**Cause.** A directory's `create` renames over a file with equal contents, to make an unsynced entry anew. A process that is frozen between the comparison and
the rename replaces whatever is there when it wakes. The new timeline's receipt made the step count, and nobody compared the manifest with it.

**Fix.** `catalog.settle`, which precedes every clean-up and restore, puts such a manifest back from the copy in its receipt. The other files that
`create` writes never change, or have contents that no second call repeats.

A second audit let the manifest land after `settle`. The same clean-up then deleted the right shards, a restore chose the abandoned checkpoint, and going back
to that step kept it. Workers, `export` and `replay` never settle at all. Now `read_manifest` asks the receipt whenever a manifest is of an abandoned timeline.

**Test.** `tests/checkpoint/test_timelines.py::test_any_write_of_a_run_may_arrive_again_at_any_later_time`. Since [the ledger](../ledger.md), no path is used for two manifests.

**Cost.** After going back, one more read for each kept checkpoint in a clean-up or a restore. A worker that loads a checkpoint also reads the timelines.
