# An old checkpoint is reported again, and `verify` then fails a sound run

Severity: broken promise. Status: open.

**How it showed.** The history had `saved` for step 278 after step 302, so `verify` exited 1. No bit was wrong, and no checkpoint was lost.

**Found by.** An independent audit, with seed 6112 on a directory.

**Cause.** A worker that had been cut off kept naming the checkpoint that it had then found in the store. During a stop, a new coordinator reported that before it had read the ledger.

**Fix.** A coordinator ignores such a checkpoint if the worker has trained on since. The audit's seed is the only test of that.

**What remains.** A worker that is still cut off at the failover, and has just that checkpoint's step. The event would have to wait until the ledger has been read.
