# A scheduler that went by its groups' positions after step 256 trained otherwise than the plain loop

Severity: wrong answer. Status: fixed.

**How it showed.** With one group for each layer, and a `LambdaLR` that freezes group i at step 270(i + 1), every layer froze at step 270. There was no warning.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Each layer's only group was group 0. The schedulers were compared with the whole model's for 256 steps.

**Fix.** If a layer's groups have other positions than in the whole model's optimizer, `whole_scheduler.py` compares the schedulers through the job's steps. If they differ, each layer gets its part of the whole model's optimizer, with all groups.
With over 64 groups, which a layer does not keep, the job is refused. PyTorch's schedulers with equal arguments need no trial. [A limit remains.](scheduler-beyond-its-trials.md)

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Up to some 10 s at the start of such a job, and more if its kinds of group differ. A run whose layers lack the groups is refused at a resume, also if only a larger `steps` makes it need them.
