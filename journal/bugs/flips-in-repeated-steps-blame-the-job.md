# After a restore, a few unrelated flipped bits end a sound run

Severity: crash or hang. Status: fixed.

**How it showed.** While steps were computed again after a restore, bits flipped on different machines, many steps apart. After four to six of them the run exited 1 and blamed the job. In new steps, each costs one eviction. No bit of the result was wrong.

**Found by.** An independent tester, in three storms at `cb7db5fd`.

**Cause.** `Recovery` (coordinator/recovery.py) dates a corruption by the furthest step that the run has reached, not by the step that it is computing. `Blame.completed` closes a fault only once that step has been voted on.
So all faults until then stay open and have one step, and `FailureCounter.corruption` takes them for attempts at that step.

**Fix.** A fault is dated by the step that is being computed. Only if the run then goes back behind it does it get the date of the furthest step, so a job that keeps corrupting its state still ends. Garbled tensors had the same mistake.

With [a machine that miscalculates in repeated steps](bad-machine-in-recomputed-steps.md), the two sound ones also exited 1 in one run of seven. We had guessed that this was related. It was [another bug](tie-of-a-spot-check-ends-with-its-layout.md).

**Cost.** None.

**Test.** `tests/simulation/test_flips.py::test_flips_in_steps_far_apart_do_not_blame_the_job`
