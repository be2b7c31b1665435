# Sound optimizers were refused for their `zero_grad`

Severity: crash or hang. Status: fixed.

**How it showed.** A wrapper with master weights, and one whose gradients are views of one buffer, exited 2.

**Found by.** An independent tester of [the fix](zero-grad-is-never-called.md). No release had this bug.

**Cause.** The check looked for gradients that were left in any group, and replaced them where autograd adds.

**Fix.** It adds in place, and compares only the weights.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
