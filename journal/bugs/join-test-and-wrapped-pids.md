# A test of joins fails when pids wrap around

**Found by** a run of the whole suite.

**How it showed.** In its second round, the test waited in vain for a snapshot in a quiesce.

**Cause.** The test was wrong. It killed the lowest pid, which after a wrap was the first round's replacement. So one slot was
corrupt twice, and the run rightly left it out for a while. The first guess, that the newcomer had joined too early, was
wrong: with that forced, the test passed.

**Fix.** It kills the lowest pid among the original workers, as it did without a wrap. That costs nothing.

**Test.** `tests/coordinator/test_joins.py::test_a_fault_while_the_others_wait_for_a_learner_that_failed`. With replacements sorted first, it failed
before the fix, also on e10640cc, and passed after it.
