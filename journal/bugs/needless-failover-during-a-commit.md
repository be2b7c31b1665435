# The coordinator steps down if the whole store vanishes while it writes a manifest

Severity: broken promise. Status: open.

**How it showed.** In the simulation, a store that went silent for all hosts during a commit caused a failover, which could not help.

**Cause.** No worker has a shard to write then, so none reports trouble, and the coordinator takes the outage for its own.

**Fix.** None. Workers would have to keep writing until the commit ends, and they are not told of that. Waiting for their next evidence would delay the failover that a cut-off coordinator needs by 5 s.

**Test.** `tests/simulation/test_store_warnings.py::test_nobody_steps_down_if_the_whole_store_vanishes_during_a_commit` is expected to fail.

**Cost.** One failover. No work is lost.
