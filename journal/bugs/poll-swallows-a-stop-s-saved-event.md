# A paused run's stop saved, but reported no `saved` event

Severity: wrong report. Status: fixed.

**How it showed.** `test_a_stop_saves_a_run_that_a_cut_has_paused` failed for one seed, once other changes had shifted its timing. The checkpoint was in the store.

**Found by.** The simulation.

**Cause.** A paused coordinator polls the store. If a poll found the emergency checkpoint before a worker named it, the worker's word was no news.
Our first guess, that the store's answer was awaited too briefly, was wrong.

**Fix.** During an emergency, the coordinator also reports a checkpoint of the latest step that it finds by itself.

**Cost.** None.

**Test.** `tests/simulation/test_last_holders.py::test_a_stop_is_reported_as_saved_although_a_poll_finds_its_checkpoint_first`
