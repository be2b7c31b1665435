# A copy in spare memory took a worker past `--memory` at a hand-over

Severity: broken promise. Status: fixed.

**How it showed.** With a full `TMPDIR`, the peak was 1,547 MiB of an allowed 1,500. It came with [the fix for a lack of room](long-update-without-room-in-tmpdir.md).

**Found by.** An independent tester of the fixes to stops and lost entries.

**Cause.** The copy stayed while new layers loaded, and the other users of spare memory did not count it.

**Fix.** It goes before a load, and counts against the update log, spot checks and checkpoints. That peak is now 1,271 MiB.

**Cost.** Such a worker has no copy from a new layout until its next update.

**Test.** `tests/simulation/test_emergency.py::test_a_copy_in_memory_makes_way_for_a_new_layout`
