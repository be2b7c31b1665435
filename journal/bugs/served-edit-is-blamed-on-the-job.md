# An edit on a data server can put sound steps in doubt

Severity: broken promise. Status: open.

**How it showed.** With `unpinned=["examples"]`, a server changes an example after a worker has loaded it, and before a spot check does. The run exits 1 with its latest steps in doubt. `4148adbd` exited 2 and named the example.

**Found by.** An independent reader of [the changed tests](../changed-tests.md#the-speed-at-the-limits).

**Cause.** Our fix of [a wrong answer](served-examples-depend-on-the-past.md). In the first epoch, a checker cannot tell that edit from a data set that depends on its earlier loads. We keep the fix, since the old bug was worse.

**Fix.** None was tried. The worker could load the example again: if it gets the new one too, the server has changed.

**Test.** `tests/data/test_late_reads.py::test_a_spot_check_that_is_first_to_get_an_edited_example_names_it` is expected to fail.

**Cost.** The steps in doubt are computed again.
