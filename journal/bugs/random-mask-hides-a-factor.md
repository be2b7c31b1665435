# A random mask in `optimizer` can hide a factor that is meant for one layer

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` zeroed half of each matrix's 32 rows at random, and halved the last matrix. Every layer's matrix was halved, with exit 0.

**Found by.** An independent tester of jobs.

**Cause.** Random weights are compared by their norms, in one draw. With few rows, the margin for chance is larger than the norm.

**Tried first.** In part. If the stand-ins get their values by other calls alone than together, the mean norms of 16 draws are compared, and the job then trains as in the plain loop.
That leaves an `optimizer` that reads values, and so takes no stand-ins. Nothing then tells it from one that chooses by layer on purpose, which the same comparison would refuse.
It also leaves models of over 8 million parameters, which would have to be built 32 more times.

No check during the run can help. The factor is applied before step 1, alike in every worker and checker, so all that they recompute agrees. Only the whole model's `optimizer` differs, and the preflight already compares with that.

**Fix.** [The sealed update](../sealed-update.md) refuses an `optimizer` that draws random numbers or reads values, unless the job is `per_layer`.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "prunes rows at random" and "orthogonal".
