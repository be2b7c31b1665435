# A host that keeps stalling for less than the deadline holds the whole run back

Severity: broken promise. Status: open.

**How it showed.** One of four hosts stalled for 0.6 deadlines at a time. The run had a fifth of its speed, with no eviction or warning.

**Found by.** An independent tester of recorded clusters.

**Cause.** Every three false alarms double the patience with that very worker, so the run waits out its stalls.

**Fix.** None yet. Left to try: keep such a worker out of the layout for a time.

**Test.** `tests/simulation/test_flapping.py` is expected to fail.
