# A host with a slow cache is taken for a copy, if it starts before the coordinator

Severity: broken promise. Status: open.

**How it showed.** A host mounted the real directory at another path than the coordinator, through a cache of 30 s. It exited 2, as a copy.

**Found by.** An independent tester of [the check for copies](fresh-copy-of-a-live-run.md).

**Cause.** Until the cache expires, its status stands still as a copy's does.

**Fix.** An attempt (934f7a7) waited for a minute. That [let a true copy end the run](copy-gets-in-for-a-minute.md), and was undone. Left to try: stop the host's workers while it waits.

**Test.** `tests/agent/test_backups.py::test_so_it_is_if_its_host_started_first` is expected to fail for the cached mount.

**Cost.** Start that host again, or mount the store at one path on all hosts.
