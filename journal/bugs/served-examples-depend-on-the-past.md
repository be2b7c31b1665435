# A data set that depends on its past can pass the spot checks if its examples come from a server

Severity: wrong answer. Status: fixed.

**How it showed.** With `unpinned=["examples"]`, a data set whose late examples depend on what its process loaded before can train through its first epoch without a word. 0.4.0 has the same rule.

**Found by.** Reading, after [the same showed for every job](../example-pins.md) and was fixed for all others.

**Cause.** A checker that gets another example than the worker's takes that for an edit on the server, and leaves it to the pins. But the worker's load is the pin.

**Fix.** As for any other job, a first load excuses no difference on the worker's own host. The run stops with its latest steps in doubt, and the message names both causes.
A second load could not tell them apart: a data set that counts its loads gives the worker the same wrong example twice.

**Cost.** If a server edits an example in the seconds between its first load and a check of it, sound steps are put in doubt. The job has declared that this never happens.

**Test.** `tests/worker/test_spot_checks.py::test_a_data_set_that_depends_on_its_past_is_stopped_although_a_server_may_change_its_examples`. [Two tests have changed](../changed-tests.md#edits-on-a-server).
