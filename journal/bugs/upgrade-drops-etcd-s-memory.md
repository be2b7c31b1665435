# The upgrade from 0.2 dropped what etcd remembered of a run

Severity: lost work. Status: fixed.

**How it showed.** At the first start after it, a bare mount point or an old copy was accepted.

**Found by.** An independent reader of the changelog.

**Cause.** The ledger brought another key and another form of entry.

**Fix.** The old entry counts as long as the path has no new one.

**Cost.** One more request to etcd for each check at a new path. The hosts' notes of 0.2 are still not read.

**Test.** `tests/agent/test_last_entry.py::test_what_etcd_remembered_before_an_upgrade_counts_until_the_first_launch`
