# A stop that has gone back to a long load misses a mount that returns late

Severity: lost work. Status: fixed.

**How it showed.** A newcomer was in a load of 32 s, and the only holder lacked its mount for the first 11 s of a stop of 15 s. Nothing was saved in three runs of four.

**Found by.** An independent tester of [the fix](stop-gives-up-the-load-that-would-save.md), which made this window wider. The bug that it mends is the more likely one.

**Cause.** The holder's attempt at a checkpoint is abandoned when the load begins again.

**Fix.** A stop no longer gives up a load, or goes back to one. The load goes on, and meanwhile every worker that holds the state keeps trying to write an [emergency checkpoint](../emergency-checkpoints.md).

**Test.** `tests/simulation/test_stops.py::test_a_stop_that_went_back_to_its_load_saves_once_the_holder_can_write`
