# A run never ends if only workers that were left out as slow can write its last checkpoint

Severity: crash or hang. Status: open.

**How it showed.** The only worker in the layout loses the store. After the last step there is a new layout every two seconds, and no checkpoint.

**Cause.** The coordinator calls the other workers in, and the planner leaves them out again. It does not know who can write.

**Fix.** None was attempted. The planner should give each stage a writer.

**Test.** `tests/simulation/test_known_issues.py::test_a_worker_that_was_left_out_as_slow_writes_the_last_checkpoint_if_nobody_else_can` is expected to fail.

**Cost.** The run waits until that host has its store again, or a host that is not slow joins.
