# An eviction's time is earlier than the crash that caused it

Severity: broken promise. Status: fixed.

**How it showed.** With 1,000 workers, an eighth of the hosts were killed just after a new layout. Seven of their `evicted` events had a time before the kill, so they counted as evictions of healthy workers.

**Found by.** `make storm-scale`.

**Cause.** The coordinator read the time of its events once for each pass of its loop. In that pass it first planned for 0.6 s, and then found the closed connections.

**Fix.** The server reads the clock again before it handles closed connections.

**Test.** `make storm-scale`. No smaller run plans for long enough.
