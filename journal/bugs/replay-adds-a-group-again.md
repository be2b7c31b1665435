# A scheduler with hidden state that added a parameter group could not be restored

Severity: lost work. Status: fixed.

**How it showed.** The scheduler held an iterator, and added the biases' group at step 4. Each resume exited 1: some parameters appear in more than one parameter group.

**Found by.** An independent tester of this fix.

**Cause.** The replay began with the checkpoint's groups, and so added that group again.

**Fix.** If the groups have changed and the replay fails, it is made once more from the first groups. The checkpoint's come first, since it may be the optimizer that adds a group which the scheduler needs. Existing checkpoints resume.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such a restore replays up to twice as many steps.
