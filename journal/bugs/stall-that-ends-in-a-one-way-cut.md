# A stalled worker that wakes into a one-way cut gets a new deadline

Severity: broken promise. Status: fixed.

**How it showed.** A worker froze for 1.7 s. After 1.3 s of that, its host stopped receiving. It was not evicted within 5 s of the freeze, at a deadline of 5 s.

**Found by.** The simulation, with seed 30000004641.

**Cause.** When it woke, it read the messages from before the cut, and its reports still arrived. So it seemed to be back, and its deadline counted from the cut.

**Fix.** A worker gets its old deadline back if it goes on reporting after a gap, and has heard nothing that was sent since.
We first kept the old deadline until it had echoed a new stamp. That evicted a worker whose calls hold the GIL for half a deadline each, since it sends one report between two calls.

**Test.** `tests/simulation/test_watchers.py::test_a_stalled_worker_gets_no_new_deadline_if_it_wakes_into_a_one_way_cut`
