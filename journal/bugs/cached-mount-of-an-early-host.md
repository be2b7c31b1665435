# A host with a slow cache is taken for a copy, if it starts before the coordinator

Severity: broken promise. Status: fixed.

**How it showed.** A host mounted the real directory at another path than the coordinator, through a cache of 30 s. It exited 2, as a copy.

**Found by.** An independent tester of [the check for copies](fresh-copy-of-a-live-run.md).

**Cause.** Until the cache expires, its status stands still as a copy's does.

**Earlier attempts.** An attempt (934f7a7) waited for a minute. That [let a true copy end the run](copy-gets-in-for-a-minute.md), and was undone. Left to try: stop the host's workers while it waits.

**Fix.** A host proves its store by a write, which no cache of its own delays, and starts no worker before that. See [launches](../launches.md).

**Test.** `tests/agent/test_launch_search.py::test_it_joins_through_a_cache_that_shows_nothing_new`.

**Cost.** The host still waits until its cache shows the launch itself.
