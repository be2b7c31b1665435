# In a large model, an `optimizer` that reads weights and rewrites the wide ones is not compared

Severity: wrong answer. Status: fixed.

**How it showed.** An `optimizer` scales the weights above some width by the number of layers. Beyond 8 million elements, the run warned that it could not be compared, and trained otherwise than a plain loop.

**Found by.** The author of [the fix for smaller models](whole-model-optimizer-missed.md).

**Cause.** No process may hold the whole model, so the comparison is made on cut parameters, on which such code does not act, or fails.

**Tried first.** In part. Each stand-in, which has its real size, gets a hash of the calls that made its values. Every layer whose hashes differ from the whole model's is then compared with real values, among stand-ins for the others.
So are the first, the middle and the last layer. If one differs, the job gets the whole model's optimizer. Parameters are read in pieces, so none is too large for that.

What is left is an `optimizer` that fails on stand-ins, as when it branches on a weight's values, and acts only at real sizes. The whole model's optimizer then exists only with all real weights in one process, which `--memory` forbids.
If it fails on cut parameters too, there is a warning. So there is if the factors are random. Refusing those jobs would refuse sound ones.

No check during the run can help. Workers and checkers all get the same initial weights, and none of them may hold the whole model either.
One layer at a time does not do: an `optimizer` may branch on any function of all weights, such as their median, so a call that lacks one layer's values cannot tell what the whole call does.

**Fix.** [The sealed update](../sealed-update.md) compares nothing by size. `optimizer` is called on stand-ins, and a branch on their values is refused.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "scales wide ones by their values".
