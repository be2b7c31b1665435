# A hook that first logged after the preflight's trials ended the run

Severity: broken promise. Status: fixed.

**How it showed.** At update 200, a hook put the time into an array of 100, and the replicas' hashes differed. Another made a dataclass, which "cannot be saved".

**Found by.** An independent tester of this fix.

**Cause.** Since [held state is saved](held-state-lost-at-resume.md), such an attribute is left out only if it changes in the preflight.

**Fix.** A hook's tensors and arrays of up to 10,000 elements are saved but not hashed, unless they have a weight's size. A plain object of the user's that holds only numbers and strings is saved by its class's name.
Any other new object still stops the run, since a resume would be wrong if it acted. So did [one that two places refer to](record-held-twice-stops-the-run.md).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A flipped bit in such a tensor shows only once it reaches the weights. A checkpoint can make plain objects of the job's own classes.
