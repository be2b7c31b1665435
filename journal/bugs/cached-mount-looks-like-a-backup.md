# A cached mount of a live run's directory was taken for a backup or a copy

Severity: lost work. Status: fixed.

**How it showed.** A host mounted the real directory through a cache of 30 s. At the coordinator's path it was told to add `--forget-run`, and with that flag it took the live run back to its last checkpoint. At another path it exited 2.

**Found by.** An independent tester of the fixes that caused it, for [backups](backup-that-nobody-recognises.md) and [fresh copies](fresh-copy-of-a-live-run.md).

**Cause.** A live run's history and status change all the time, so any old read of them counted as a file that the host lacks.

**Fix.** While the run has a coordinator, the history's end is no reason to advise the flag. Once a host has seen the status change, that end is not compared at all, so the flag begins no timeline.
A host that lacks only the status waits for it as for a late mount, at any path. One that had started before the coordinator [is still refused](cached-mount-of-an-early-host.md).

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_it_joins_through_a_cache_that_shows_nothing_new`.

**Cost.** Such a host joins only when its cache expires, and exits 2 if that takes over 12 deadlines. Nothing tells it from a copy until then. A fresh copy at another path is refused only after that wait.
