# A host whose store was a copy that is kept in sync joined a paused original

Severity: wrong answer. Status: fixed.

**How it showed.** The launch was paused or had no coordinator, and the host got no answer to its proof. It joined after 10 s, and could be elected, with a store that was not the run's.

**Found by.** An independent reader. The journal had claimed that the two stores cannot be told apart.

**Cause.** The host took three writes of the launch as proof that it had the launch's store. A copy gets those too.

**Fix.** The host writes a random challenge, and joins only once a member has repeated it in `no-coordinator` (`agent/joining/beacon.py`). So writes must pass in both directions.
A copy that is synced both ways passes this, and would pass any other test by files: it differs from a caching mount only in its delays.

**Cost.** The coordinator's host reads one more small file each second. Such a join takes a second or two longer.

**Test.** `tests/agent/test_launch_search.py::test_it_does_not_if_its_store_is_a_copy_that_is_kept_in_sync`
