# A run never ends if only workers that were left out as slow can write its last checkpoint

Severity: crash or hang. Status: fixed.

**How it showed.** The only worker in the layout loses the store. After the last step there is a new layout every two seconds, and no checkpoint.

**Cause.** The coordinator calls the other workers in, and the planner leaves them out again. It does not know who can write.

**Fix.** Workers that block a checkpoint are left out of the next layout, so the planner has only the slow ones to choose from.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_worker_that_was_left_out_as_slow_writes_the_last_checkpoint_if_nobody_else_can`

**Cost.** That checkpoint is two deadlines late.
