# Checkpoints stop while etcd is away and the coordinator's host lacks the store

Severity: crash or hang. Status: open.

**How it showed.** The other hosts reach the store and train on, with warnings, and nothing is saved.

**Cause.** Only the coordinator commits a checkpoint, and without etcd it cannot be replaced.

**Fix.** None was attempted. A worker could write the manifest.

**Test.** `tests/simulation/test_known_issues.py::test_checkpoints_go_on_while_etcd_is_away_and_only_the_coordinator_s_host_lacks_the_store` is expected to fail.

**Cost.** Steps stay unsaved until etcd or that host's store is back.
