# One infinite number in etcd ended every host with status 70

Severity: crash or hang. Status: fixed.

**How it showed.** After several overlapping faults, all seven hosts of a cluster exited with status 70, and the unsaved steps were lost.

**Found by.** `make storm` with seed 1, and an independent tester of recorded clusters.

**Cause.** A roll call cannot be dated, so a watcher merged it as made at minus infinity. If the call showed that a worker had returned, that worker's silence became infinite. The watcher's notice in etcd then had `null` for it, and every host that read the notice raised in an essential thread. The simulated etcd passed objects, and so could not show it.

**Fix.** An undated copy leaves a worker's last sighting as it is. `strict_json.encode` refuses a float that is not finite. A claim or notice that cannot be decoded counts as unsigned. The simulated etcd uses the real encoding.

**Cost.** None.

**Test.** `tests/agent/test_watcher.py::test_a_worker_s_return_that_only_a_roll_call_shows_is_dated_by_its_last_sighting`, and `tests/coordinator/test_election_entries.py`.
