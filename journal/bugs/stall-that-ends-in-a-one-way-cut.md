# A stalled worker that wakes into a one-way cut gets a new deadline

Severity: broken promise. Status: open.

**How it showed.** A worker froze for 1.7 s. After 1.3 s of that, its host stopped receiving. It was not evicted within 5 s of the freeze, at a deadline of 5 s.

**Found by.** The simulation, with seed 30000004641.

**Cause.** When it woke, it read the messages from before the cut, and its reports still arrived. So it seemed to be back, and its deadline counted from the cut.

**Fix.** None was attempted. Left to try: keeping the old deadline until the worker has echoed a stamp from after its return.

**Test.** `tests/simulation/test_known_issues.py::test_a_stalled_worker_gets_no_new_deadline_if_it_wakes_into_a_one_way_cut` is expected to fail.

**Cost.** The `evicted` event is late by up to the length of the stall. `make simulate` fails at that seed.
