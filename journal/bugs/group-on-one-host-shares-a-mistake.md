# A wrong update that all workers of a stage share is not noticed

Severity: wrong answer. Status: open.

**How it showed.** A host has both workers of one stage, and none of another. Both get the same update wrong, and the run finishes with wrong bits.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** Updates are checked by comparing replicas, and the planner does not try to mix hosts in a data-parallel group.

**Why it is open.** Such a stage [has no witness](sampling-misses-rare-faults.md), like one with a single worker. Mixing hosts would give it one wherever there are enough of them, but would send each step's gradients over the network, in every run. A planner that swaps one worker into each such group fixes this case. It is not in yet: its layouts bring out a false eviction in seed 10000000035, after a worker stalls twice across a failover, and that must be fixed first.

**Test.** `tests/simulation/test_known_issues.py::test_a_mistake_that_a_whole_group_on_one_host_shares_is_noticed`, which is expected to fail.
