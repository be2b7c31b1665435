# A restore replayed the scheduler on the restored state, and so never had the agreed hash

Severity: lost work. Status: fixed.

**How it showed.** A scheduler that also cleared Adam's moments, or decayed the weights, trained and saved. Every resume then failed.

**Found by.** An independent tester of jobs.

**Cause.** A scheduler with hidden state, or from an earlier version's checkpoint, is stepped through all earlier steps. That came last in a restore, and only the groups' settings were put back.

**Fix.** After a replay, the weights and the optimizer are loaded again. Existing checkpoints resume.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A second copy from memory, beside the replay.
