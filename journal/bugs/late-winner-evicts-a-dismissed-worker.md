# A host that wakes as the run ends can report a dismissed worker as evicted

Severity: broken promise. Status: fixed.

**How it showed.** A frozen host woke just as the run finished. 0.4 s later a new coordinator reported that a healthy host's worker had "died while the coordinator changed". It said `finished` 0.14 s after that.

**Found by.** `make storm`, with seed 1005.

**Cause.** The winner awaited a worker that its predecessor had dismissed. That worker's host, which had yet to exit, said that the process was gone, before the winner had found the last checkpoint.

**Fix.** A new coordinator takes a host's word for a death only once the store has said that the run is unfinished. A host cannot say which workers were dismissed, since it learns that only when it reaps them.

**Cost.** While the store is away, that eviction waits until the worker is overdue, which is within the deadline.

**Test.** `tests/simulation/test_late_winner.py`
