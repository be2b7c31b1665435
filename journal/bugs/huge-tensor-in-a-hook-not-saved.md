# A write through `.data` to a hook's huge tensor was not saved

Severity: wrong answer. Status: fixed.

**How it showed.** A hook wrote 30 norms into a tensor of two million elements through `.data`, and clipped by them later. A resumed run ended with other bits, and no warning.

**Found by.** An independent tester of this fix.

**Cause.** [To save time](logging-hook-slows-every-step.md), so large a tensor counted only by samples and by autograd's count of its changes. Such a write can miss both.

**Fix.** Every tensor is hashed in full again.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A constant of 200 MB in one layer's hook again [makes a step take some 150 ms](large-constant-in-a-hook-is-slow.md).
