# A stop killed frozen workers that alone held the state

Severity: lost work. Status: fixed.

**How it showed.** The workers were frozen for the first 8 s of a stop. The host left after 6 of its 60 s, with nothing saved.

**Found by.** An independent tester who followed earlier leads.

**Cause.** A stopping host killed frozen workers after one deadline, and hung ones after two call timeouts. The coordinator did not wait for a hung worker's emergency checkpoint.

**Fix.** A stopping host spares the workers of the last layout until their step is saved, or the time is up. The coordinator waits for every holder that it hears.

**Test.** `tests/agent/test_stopping.py::test_a_stop_waits_for_a_frozen_worker_that_alone_holds_the_state`.

**Cost.** If such a worker never wakes, the stop takes all of `--stop-timeout`.
