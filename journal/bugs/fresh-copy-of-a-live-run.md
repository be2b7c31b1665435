# A copy that lacks nothing yet can still join the original, or take it back

Severity: lost work. Status: fixed.

**How it showed.** A directory that was copied while its run was live passed [the check for copies](copy-takes-the-original-down.md) until the next checkpoint or election. Any copy passed while the original had no
coordinator, and some did [at the original's own path](copy-at-the-same-path.md). The original's hosts then lost their unsaved steps.

**Found by.** Its author, while fixing that bug.

**Cause.** Such a host looks like one that mounts the run's store at another path, while the coordinator has lost it.

**Earlier attempts.** In part. After each write of its status, a coordinator renews a lease of 3 s in etcd, its *pulse* (`coordinator/pulse.py`). If the pulse lasts for 6 s while a host's status stands still, that host has another directory.
It waits as for a late mount, and then exits 2. A coordinator that lacks the store has no pulse, and so [turns nobody away](copies-of-a-run-share-their-keys.md).
A host at a path that is new to etcd also waits up to 5 s for an election to end.

What then remained: In two cases, a copy's host sees exactly what a host sees that must be let in.

- The original has no coordinator, or one without the store, for as long as the host waits, and the copy lacks no file that etcd knows of. So it is after a kill, for a directory that was moved, or for the only host that still has the store.
- At the original's path, the copy has a later checkpoint than etcd knows, and only one host has started the original. So it is if that host's mount is missing, and it trains on an old copy.

Left to try then: The argument covers only the copy's host. The original's hosts could notice that the new coordinator's log never appears in their own directory, and save their state there before they obey it.

**Fix.** A host joins a [launch](../launches.md) only if a member finds the file that it has just created. If the original shows no life, the copy launches in its own ledger, with its own keys and its own election, and so takes nothing from the original.

**Test.** `tests/agent/test_launch_search.py::test_a_copy_that_lacks_nothing_is_kept_out`, `tests/agent/test_launch_search.py::test_a_copy_whose_original_has_no_coordinator_takes_nothing_from_it`, `tests/agent/test_backups.py::test_so_is_one_that_was_made_since_the_last_checkpoint`.

**Cost.** `status` no longer tells a fresh copy from a run whose coordinator lacks the store. It names both.
