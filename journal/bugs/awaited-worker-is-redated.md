# A dead worker's eviction was shown twice after two failovers

Severity: broken promise. Status: fixed.

**How it showed.** A watcher evicted a dead worker. Two coordinators later, the hosts showed that eviction again.

**Found by.** `make storm`, with seed 1005.

**Cause.** One successor had missed the eviction, and listed the worker as absent in its layout. The next took that layout for proof that the worker had existed since, as [an earlier fix](newer-layout-redates-an-eviction.md) does for the layout's members.

**Fix.** An absent worker that the coordinator has never heard keeps the date that it came with.

**Cost.** A layout carries one number for each absent worker, so all hosts need the same version.

**Test.** `tests/coordinator/test_inherited_evictions.py::test_a_later_layout_that_only_waited_for_the_worker_does_not_redate_it`
