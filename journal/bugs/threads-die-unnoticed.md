# Most threads could die unnoticed

Severity: crash or hang. Status: fixed.

**How it showed.** No hang was traced to it. But whoever waited for such a thread, as for the one that receives from torch.distributed, would have waited in vain.

**Found by.** An independent reader of the design.

**Cause.** Only a thread that was marked as essential ended its process.

**Fix.** `System.start` starts every thread, and an error in any ends the process with status 70.

**Cost.** An error in a minor thread now costs a restart.

**Test.** `tests/comm/test_system.py`
