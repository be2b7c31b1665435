# A hook that is a bound method stopped a sound run when it first changed its copy of the weights

Severity: broken promise. Status: fixed.

**How it showed.** An average of the weights from update 150 on ended the run there: the optimizer's dictionary of hooks "cannot be saved".

**Found by.** An independent tester of this fix.

**Cause.** Since [held state is saved](held-state-lost-at-resume.md), a fingerprint looks into unknown objects. It followed the method to its object, which is saved by itself, so the dictionary seemed to change.

**Fix.** A fingerprint does not enter what is saved elsewhere.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
