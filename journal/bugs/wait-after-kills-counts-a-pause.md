# The wait after five kills lasted six times an earlier pause

Severity: crash or hang. Status: fixed.

**How it showed.** A run had been paused for 60 s. Six workers were then killed while they built their layers, and the run announced a wait of 396 s.

**Found by.** An independent tester of [the fix that added the wait](storm-in-one-call-fails-the-job.md). No release had this bug.

**Cause.** An attempt was timed from the last `layout` event or step, and a load comes before both.

**Fix.** It is timed from when the worker began to load the layout, which it counts in its watchdog's page. Only the kills in the suspected call count.
A first fix went by the worker's generation, and did nothing: a pause and the load that ends it share one.

**Test.** `tests/agent/test_loops.py::test_a_pause_before_a_layout_is_no_part_of_the_attempt_that_ends_in_a_kill`.

**Cost.** None.
