# A late dataclass that two places referred to stopped the run

Severity: broken promise. Status: fixed.

**How it showed.** At update 110, a hook made a dataclass, and kept it both in a dictionary and as its latest entry. The run stopped, since that "cannot be saved".

**Found by.** The author of [the fix for late logs](late-log-stops-the-run.md).

**Cause.** It would have come back as two objects.

**Fix.** The code that restores shared lists and tensors now looks into such records too. An optimizer's own attributes may hold them as well.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A checkpoint's aliases may lead into a record.
