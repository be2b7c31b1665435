# Checkpoints stop while etcd is away and the coordinator's host lacks the store

Severity: crash or hang. Status: open.

**How it showed.** The other hosts reach the store and train on, with warnings, and nothing is saved.

**Cause.** Only the coordinator commits a checkpoint, and without etcd it cannot be replaced.

**Fix.** In part. In a stop, the coordinator steps down if the other hosts hold every layer and one of them is stopping. That host is then elected through the store, and saves. This does not serve a run that trains on, or layers that only the coordinator's host holds: without the store, that host cannot find the successor. A worker could write the manifest, which was not attempted.

**Test.** `tests/simulation/test_known_issues.py::test_checkpoints_go_on_while_etcd_is_away_and_only_the_coordinator_s_host_lacks_the_store` is expected to fail. The stop has `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_etcd_is_gone_and_the_coordinator_lacks_the_store`.

**Cost.** Steps stay unsaved until etcd or that host's store is back.
