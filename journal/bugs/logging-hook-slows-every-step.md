# A hook that only logs made each step slower than the last

Severity: broken promise. Status: fixed.

**How it showed.** With a hook that appends each gradient's norm to a list, a tiny model's step took 70 ms at step 600, and not 12 ms. A constant of 200 MB in a hook made it 150 ms.

**Found by.** An independent tester of this fix.

**Cause.** Since [held state is saved](held-state-lost-at-resume.md), each update copied all that had ever changed, and hashed all else twice.

**Fix.** A list or dictionary with over 100 small entries is looked at only when the state is saved, sent or spot-checked. A large constant was then only sampled. That [gave wrong bits](huge-tensor-in-a-hook-not-saved.md), and was undone.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A long log is still in every checkpoint, but is not hashed. A large constant in one layer's hook is still hashed twice in each update.
