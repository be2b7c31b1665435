# A short stop gave up the load that would have let it save

Severity: lost work. Status: fixed.

**How it showed.** The only holder had lost its mount, and a newcomer was loading. With `--stop-timeout 15` nothing was saved.

**Found by.** An independent tester of [the fix](stop-during-a-load-saves-nothing.md). No release had this bug.

**Cause.** The stop went back to the load only after the holder had failed to write for two deadlines.

**Fix.** It waits at most a fifth of `--stop-timeout`.

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/simulation/test_stops.py::test_it_does_so_sooner_if_the_stop_has_little_time`.

**Cost.** Such a stop still takes longer than if the load had gone on: 13 s in place of 8.
