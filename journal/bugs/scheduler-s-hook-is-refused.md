# A scheduler whose hook counts in the scheduler was refused

Severity: crash or hang. Status: fixed.

**How it showed.** The hook shrank the weights at every fifth update. Its count was saved, but the preflight said that a checkpoint would lose it.

**Found by.** An independent tester of [the fix](hook-of-a-stock-optimizer-is-unseen.md). No release had this bug.

**Cause.** The miniature got the scheduler's hooks, but not the scheduler.

**Fix.** It gets both.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such miniatures keep the job's rates, so a rate of 0 can hide an effect.
