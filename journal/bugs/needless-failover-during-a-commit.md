# The coordinator stepped down if the whole store vanished while it wrote a manifest

Severity: broken promise. Status: fixed.

**How it showed.** In the simulation, a store that went silent for all hosts during a commit caused a failover, which could not help.

**Found by.** The simulation.

**Cause.** No worker has a shard to write then, so none reported trouble, and the coordinator took the outage for its own.

**Fix.** While a commit is late, the coordinator asks three workers of other hosts for a small write, every 0.15 deadlines (`TryStore`). It steps down only if such writes have succeeded for 0.6 deadlines, and began a deadline ago.

**Test.** `tests/simulation/test_store_warnings.py::test_only_a_coordinator_that_alone_loses_the_store_during_a_commit_steps_down`

**Cost.** A coordinator that alone loses the store in a commit steps down about 0.2 deadlines later. A slow commit causes a few small writes.
