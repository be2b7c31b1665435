# A worker that had just returned from a cut was evicted again

Severity: broken promise. Status: fixed.

**How it showed.** At a deadline of 1 s, a cut healed, and the worker was readmitted. The coordinator was lost 0.15 s after the healing. A watcher then evicted the worker as silent.

**Found by.** `make storm`, with seed 1005.

**Cause.** A worker reports to the coordinator itself, but its agent answers the roll calls. This agent did not. We infer that it had yet to reconnect, or to learn who the watchers were: TCP repeats a lost attempt only after 1 s.

**Fix.** A watcher judges a worker only 1.5 s after it has learnt of it. That wait was a quarter of the deadline.

**Test.** `tests/agent/test_watcher.py`
