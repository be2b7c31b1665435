# After a restore, a few unrelated flipped bits end a sound run

Severity: crash or hang. Status: open.

**How it showed.** While steps were computed again after a restore, bits flipped on different machines, many steps apart. After four to six of them the run exited 1 and blamed the job. In new steps, each costs one eviction. No bit of the result was wrong.

**Found by.** An independent tester, in three storms at `cb7db5fd`.

**Cause.** `Recovery` (coordinator/recovery.py) dates a corruption by the furthest step that the run has reached, not by the step that it is computing. `Blame.completed` closes a fault only once that step has been voted on.
So all faults until then stay open and have one step, and `FailureCounter.corruption` takes them for attempts at that step.

**Fix.** None was tried. Date a corruption by the current step if a replica has outvoted it and no restore follows. A job that corrupts its own state, and so goes back again and again, must still end.

**It may be related,** but nobody has traced it: with [a machine that miscalculates in repeated steps](bad-machine-in-recomputed-steps.md), the two sound ones still exited 1 in one of seven runs at `d14d9341`, and in one of six at `bbf2f81a`. They should single out the third. That has no test.

**Test.** `tests/simulation/test_flips.py::test_flips_in_steps_far_apart_do_not_blame_the_job` is expected to fail for repeated steps, and passes for new ones.
