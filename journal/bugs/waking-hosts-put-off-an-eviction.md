# Hosts that woke one by one put off another's eviction

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator was cut off while other hosts were frozen. Its worker was evicted up to 0.25 s after the storm's limit.

**Found by.** `make storm`, with seeds 0 and 9.

**Cause.** After each former worker's arrival, a successor waited 0.7 s more for the others, since a cut may just have healed. Workers that returned from earlier faults of their own restarted that wait too.

**Fix.** A worker that was evicted before the successor's term does not restart it.

**Cost.** If two cuts heal together, a worker that is overdue anyway may be evicted just before it reports.

**Test.** `tests/simulation/test_waking_hosts.py`
