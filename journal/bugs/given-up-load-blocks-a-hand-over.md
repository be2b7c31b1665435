# A stop that had given up a load never handed over while the store was away

Severity: lost work. Status: fixed.

**How it showed.** Two hosts were drained during an outage of the store, and another came back. Nothing was laid out for 60 s, and the run restored.

**Found by.** An independent tester of [the fix](stop-during-a-load-saves-nothing.md). No release had this bug.

**Cause.** The coordinator went on trying to save, although a whole pipeline would now stay.

**Fix.** It loads again as soon as the run is no longer stopping.

**Test.** `tests/simulation/test_stops.py::test_a_hand_over_follows_an_emergency_checkpoint_that_cannot_be_written_once_enough_workers_stay`.

**Cost.** None.
