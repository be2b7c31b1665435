# A fork kept its parent's rates under a new schedule, or was refused a lower rate

Severity: wrong answer. Status: fixed.

**How it showed.** With Muon, a fork whose `SequentialLR` had a later milestone trained 150 steps at rate 0, and `verify` passed. A fork with half the rate was refused if its two optimizers had different rates.

**Found by.** An independent tester of jobs and recipes.

**Cause.** Where the fingerprints showed the same schedule, the parent's scheduler and rate replaced the replayed ones. But they left out private attributes, such as the milestones, and the groups that are empty in a layer.

**Fix.** If none of the job's code can see a parameter, every setting and the scheduler come from the replay, with no comparison. PyTorch's schedulers are never loaded from the parent.
An optimizer of the job's own may adapt its rate, and an unchanged fork must keep that. So it still needs the comparison, which now covers the scheduler's private numbers. With a scheduler's function, as in `MultiplicativeLR`, the adapted rate stays if the job's pins are the parent's.

**Test.** `tests/forks/test_schedules.py::test_a_fork_has_the_rates_of_a_plain_loop`. Seven of its twelve cases failed.

**Cost.** None. A fork that has begun with the wrong rates keeps them, since they are in its checkpoints. Fork its parent again.
