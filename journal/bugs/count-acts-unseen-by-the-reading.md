# A count can act in a way that the reading of the code misses

Severity: wrong answer. Status: fixed.

**How it showed.** From its 61st call on, a layer changed its result through an indirect change in place. `bbf2f81a` refused it, and the reading alone accepted it.
A spot check finds such a layer only if its checking process, which makes one call in each step, has another count. One such run on two workers ended with other bits than the reference, and exit status 0.

**Found by.** An independent tester, a model. Three rounds of new layers found five, five and two that the earlier trials had refused. The first ten are refused again.

**Cause.** [The reading of a pass](../leftovers.md) knows a list of the ways in which code changes a value, and Python has more.

**Fix.** A layer that counts and passes the reading is also run with other counts, as at `bbf2f81a`. Only that covers the ways that the list lacks.

**Test.** `tests/preflight/test_leftover_gaps.py::test_a_count_that_acts_indirectly_is_refused`.
