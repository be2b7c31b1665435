# A dead worker's eviction was shown twice after a failover

Severity: broken promise. Status: fixed.

**How it showed.** A worker was evicted as its connection closed. Seconds later a new coordinator evicted it again, and the hosts showed both events.

**Found by.** `make storm`, with seed 1005 on overloaded cores.

**Cause.** The first worker to report had been away, so the successor awaited the workers of its old layout. Readers drop an eviction that is based on so old a layout. But the successor gave each event the generation of the newest layout that it had since learned of, which did not have that worker.

**Fix.** It remembers for each worker the last layout that had it. That travels with the table of sightings, since the same storm had such a repeat from a watcher too.

**Cost.** The table of sightings carries one more number for each worker, so all hosts need the same version.

**Test.** `tests/coordinator/test_inherited_evictions.py`
