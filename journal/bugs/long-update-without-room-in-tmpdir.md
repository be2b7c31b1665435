# Without room in `TMPDIR`, a stop in a long update saves nothing

Severity: lost work. Status: open.

**Found by.** The author of [the copy before an update](stop-in-a-long-update-saves-nothing.md).

**Cause.** The update overwrites the only state in place, and there is no room for another.

**Fix.** None yet. Left to try: take the copy from spare memory, or make ordinary checkpoints more often.

**Test.** `tests/simulation/test_emergency.py::test_such_a_stop_saves_without_room_on_the_disk` is expected to fail.
