# The trials at late counts sent false entries to a helper process

Severity: broken promise. Status: fixed.

**How it showed.** A hook wrote a norm every 150 updates to a pipe that `job()` had opened. At each start, the helper's log got three entries of miniatures.

**Found by.** An independent tester of this fix.

**Cause.** Those trials had no files or sockets to write to, but kept their pipes.

**Fix.** They keep only the pipe for their own results.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A trial is left out if the update needs an answer from such a helper.
