# A stop that has gone back to a long load misses a mount that returns late

Severity: lost work. Status: open.

**How it showed.** A newcomer was in a load of 32 s, and the only holder lacked its mount for the first 11 s of a stop of 15 s. Nothing was saved in three runs of four.

**Found by.** An independent tester of [the fix](stop-gives-up-the-load-that-would-save.md), which made this window wider. The bug that it mends is the more likely one.

**Cause.** The holder's attempt at a checkpoint is abandoned when the load begins again.

**Fix.** None was attempted. Left to try: keeping that attempt open during the load.

**Test.** `tests/simulation/test_stops.py::test_a_stop_that_went_back_to_its_load_saves_once_the_holder_can_write` is expected to fail.

**Cost.** No step that was reported as saved is lost.
