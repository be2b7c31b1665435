# A full disk cost the snapshot that covered a damaged entry of the ledger

Severity: lost work. Status: fixed.

**How it showed.** The run no longer resumed. It was never released.

**Found by.** An independent tester of the fixes.

**Cause.** To make room for an entry, the snapshot was deleted without a look at the entries that must stand in for it.

**Fix.** They are read first.

**Cost.** Such a run cannot make room by itself on a disk without a free block.

**Test.** `tests/checkpoint/test_full_stores.py::test_a_full_disk_keeps_the_snapshot_that_covers_a_damaged_entry`
