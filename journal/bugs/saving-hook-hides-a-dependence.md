# A hook that saved weights switched a check off

Severity: wrong answer. Status: fixed.

**How it showed.** From update 120 one hook clipped all gradients together, and another called `torch.save`. The run exited 0, unlike the plain loop.

**Found by.** An independent tester of [the fix](spot-check-overwrites-saved-weights.md). No release had this bug.

**Cause.** In a confined trial `torch.save` failed, and a trial that failed counted as passed.

**Fix.** `torch.save` is discarded as other writes are. A spot check also compares the weights if both of its updates raise.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None. A hook that fails before the weights change still hides a dependence from these trials.
