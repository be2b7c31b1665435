# A copy that lacks nothing yet can still join the original, or take it back

Severity: lost work. Status: open.

**How it showed.** A directory that was copied while its run was live passes [the check for copies](copy-takes-the-original-down.md) until the next checkpoint or election. Any copy passes while the original has no
coordinator, and the original's hosts may then follow the copy's. They lose their unsaved steps. This was not run with real hosts.
A copy [at the original's own path](copy-at-the-same-path.md) also passes if it has a later checkpoint, or if no host has started since the one that made etcd's entry.

**Found by.** Its author, while fixing that bug.

**Cause.** Such a host looks like one that mounts the run's store at another path.

**Fix.** Not made. Having the coordinator read back a random number [turned away a sound host](copies-of-a-run-share-their-keys.md) during an outage of the store. A fix left to try: refuse only if the coordinator
answers that it can read its store, and that the number is not there.

**Test.** `tests/agent/test_backups.py::test_so_is_one_that_was_made_since_the_last_checkpoint` is expected to fail.

**Cost.** Give a copy its own etcd.
