# A job with a compiled update took almost three times as long to start

Severity: broken promise. Status: fixed.

**How it showed.** With `torch.compile` around `optimizer.step`, step 1 came after 87 s and not 32 s.

**Found by.** An independent tester of this fix.

**Cause.** Each trial at late counts is a new process, and compiled the update again for its miniatures.

**Fix.** Those trials run in eager mode. They compare miniatures only with each other.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None. Two costs of the trials remain: a hook that waits for the network there takes up to 20 s for each trial, and a scheduler whose step takes longer the later it is added 28 s to the start of a million steps.
