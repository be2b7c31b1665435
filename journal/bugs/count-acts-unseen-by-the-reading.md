# A count can act in a way that the reading of the code misses

Severity: wrong answer. Status: open.

**How it showed.** From its 61st call on, a layer changed its result through an indirect change in place. `bbf2f81a` refused it, and the preflight now accepts it.
A spot check finds such a layer only if its checking process, which makes one call in each step, has another count. One such run on two workers ended with other bits than the reference, and exit status 0.

**Found by.** An independent tester, a model. Three rounds of new layers found five, five and two that the earlier trials had refused. The first ten are refused again.

**Cause.** [The reading of a pass](../leftovers.md) knows a list of the ways in which code changes a value, and Python has more.

**Fix.** None yet. Each way that was shown can be added to the list, but only running the layer with other counts covers those that were not.

**Test.** `tests/preflight/test_leftover_gaps.py::test_a_count_that_acts_indirectly_is_refused` is expected to fail.
