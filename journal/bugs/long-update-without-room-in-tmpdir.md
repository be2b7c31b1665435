# Without room in `TMPDIR` or in memory, a stop in a long update saves nothing

Severity: lost work. Status: open.

**Found by.** The author of [the copy before an update](stop-in-a-long-update-saves-nothing.md).

**Cause.** The update overwrites the only state in place, and there is no room for another.

**Fix.** In part: without room on the disk, the copy goes to spare memory, if that could hold it twice. With neither, only the store has room.
An update that has outlasted `--stop-timeout` makes a checkpoint due, so it is the first long update that can lose steps.

We tried a checkpoint before every update of a worker that has no copy, and undid it (the commit "Try a checkpoint before each update of a worker that has no copy"). It saves each step, but the update must wait for the commit.
In the simulation, with the store away for 30 s from step 4 on, the run made no step, against 26 without it. So an outage of the store, which is common, would stop training, to protect steps that can be computed again after a rare stall.
Without the wait it would upload the whole state in every step, and still promise nothing. Left to try: let half of a stage's replicas update only after the others have, which needs no room.

**Test.** `tests/simulation/test_emergency.py::test_without_room_on_the_disk_spare_memory_holds_that_step` passes, and `test_such_a_stop_saves_without_any_room` is expected to fail.
