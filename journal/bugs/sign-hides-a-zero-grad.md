# An optimizer that goes by signs could accumulate through `zero_grad` unnoticed

Severity: wrong answer. Status: fixed.

**How it showed.** Lion that stepped and cleared at every fourth call was accepted, and differed from the plain loop from step 5.

**Found by.** An independent tester of [the fix](zero-grad-is-never-called.md).

**Cause.** The trial's gradients were all positive.

**Fix.** They have both signs, and are also tried as sparse ones.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
