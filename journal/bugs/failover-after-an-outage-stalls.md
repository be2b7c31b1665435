# After an outage of the store, a new coordinator hung, and a stop then saved nothing

Severity: lost work. Status: fixed.

**How it showed.** The store was away for 300 steps of 2,048 examples, and the coordinator was killed. Its successor answered nobody for 10 s or more. A SIGTERM in that time ended without a checkpoint.

**Found by.** An independent tester of the core.

**Cause.** The successor looked up the examples of every inherited step in the data order, in one call on its event loop.

**Fix.** It looks up at most 2,000 examples. Beyond that it records the steps without them, and `history`, `verify` and `replay` look them up.

**Test.** `tests/coordinator/test_step_log.py`, `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** A step in the history's files can lack `examples`. `history --examples` is unchanged.
