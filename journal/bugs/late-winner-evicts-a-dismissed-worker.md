# A host that wakes as the run ends can report a dismissed worker as evicted

Severity: broken promise. Status: open.

**How it showed.** A frozen host woke just as the run finished. 0.4 s later a new coordinator reported that a healthy host's worker had "died while the coordinator changed". It said `finished` 0.14 s after that.

**Found by.** `make storm`, with seed 1005.

**Cause.** The winner awaited a worker that its predecessor had dismissed. That worker's host, which had yet to exit, said that the process was gone, before the winner had found the last checkpoint.

**Fix.** None yet. Left to try: a host's heartbeat says which of its workers were dismissed.

**Test.** `tests/simulation/test_late_winner.py` is expected to fail.
