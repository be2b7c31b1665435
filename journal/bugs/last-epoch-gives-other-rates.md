# The manual's way back to a plain loop gave it other rates

Severity: wrong answer. Status: fixed.

**How it showed.** After `export --dcp`, a loop with a `SequentialLR` had the rate 0.0033 for 0.000056.

**Found by.** An independent tester.

**Cause.** The manual said to set `last_epoch`, but the parts of such a scheduler count for themselves.

**Fix.** It says to step the new scheduler that many times before the state is loaded, as a fork does.

**Cost.** None.

**Test.** `tests/forks/test_dcp.py::test_a_plain_loop_hands_over_to_a_cluster_that_loses_a_worker_and_takes_over_again`, whose schedule has a warm-up and a decay
