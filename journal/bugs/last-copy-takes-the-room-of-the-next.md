# With room for twice its stage in `TMPDIR`, a worker still skipped every other copy

Severity: lost work. Status: fixed.

**How it showed.** A stop in a long update saved nothing with 2.4 times the stage free.

**Found by.** An independent tester of the fixes to stops and lost entries.

**Cause.** Another thread deleted the last copy, which still counted when the worker asked for room.

**Fix.** The thread that writes a copy closes the last one first.

**Cost.** The update waits for that.

**Test.** `tests/worker/test_earlier_state.py::test_the_last_copy_does_not_count_against_the_room_for_the_next`
