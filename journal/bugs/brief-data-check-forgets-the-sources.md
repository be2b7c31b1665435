# A start whose data check was killed made a later fork swap two sources

Severity: wrong answer. Status: fixed.

**How it showed.** The fork listed two sources of equal length the other way round, and repeated examples.

**Found by.** An independent tester of jobs and exports.

**Cause.** That start wrote the mixture's record anew, without the hashes that it had not loaded.

**Fix.** It keeps the recorded ones.

**Cost.** None.

**Test.** `tests/data/test_mixture_counts.py::test_a_start_that_loads_no_example_keeps_the_recorded_hashes`
