# `evaluate` always failed on a live run whose model builds slowly

Severity: broken promise. Status: fixed.

**How it showed.** It exited 2, since the run had pruned the newest checkpoint meanwhile.

**Found by.** An independent tester.

**Cause.** It chose the step before it built the model, and never tried again.

**Fix.** It chooses after the build, and takes the newest again up to five times.

**Cost.** None.

**Test.** `tests/observe/test_evaluate.py::test_a_checkpoint_that_is_pruned_meanwhile_gives_way_to_the_newest`
