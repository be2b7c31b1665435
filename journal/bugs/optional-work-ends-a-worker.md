# A short freeze, a stalled `TMPDIR` or a large stage crashed every replica at once

Severity: lost work. Status: fixed.

**How it showed.** After a pause of 3 s, or a stall of `TMPDIR`'s disk for 3.5 s, all workers of a host died of a `ValueError`, and the run went back to its checkpoint.
With no fault at all, the workers of a stage with more shards than `ulimit -n` died of "Too many open files".

**Found by.** Independent testers of the core and of the limits.

**Cause.** The copy to the disk was timed by the wall clock, so a freeze looked like a hang. The caller then closed a file that the abandoned thread still wrote, and any error in any thread ended the process.
Each copy of a shard was an open file. Likewise a `MemoryError` in a copy, or a thread that could not start, ended a worker.

**Fix.** [One function for all work that may be given up](../optional-work.md), and two files for each checkpoint attempt. A task that cannot open a file is tried again.

**Cost.** One more idle thread in each worker. The disk gets a worker's own share back only when all of it is uploaded.

**Test.** `tests/worker/test_shortages.py`, `tests/checkpoint/test_spill.py` and `tests/comm/test_optional_work.py`. `tests/worker/every_freeze.py` tries every phase and length.
