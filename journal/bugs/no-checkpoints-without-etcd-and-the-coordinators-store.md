# Checkpoints stopped while etcd was away and the coordinator's host lacked the store

Severity: crash or hang. Status: fixed.

**How it showed.** The other hosts reached the store and trained on, with warnings, and nothing was saved.

**Found by.** It was known before the reviews of `fae5830`.

**Cause.** Only the coordinator commits a checkpoint, and without etcd it cannot be replaced.

**Fix.** A coordinator that should step down for lack of the store, and cannot, sends its requests through a worker of another host (`checkpoint/store/borrowed.py`). The commit protocol is unchanged: to the store, that worker
is a gateway. If it fails, the next is tried. Once etcd is back, the coordinator steps down as usual.

**Test.** `tests/agent/test_stopping.py::test_checkpoints_go_on_although_etcd_is_gone_and_the_coordinator_lacks_the_store` has real processes.
`tests/simulation/test_store_warnings.py::test_checkpoints_go_on_while_etcd_is_away_and_only_the_coordinator_s_host_lacks_the_store` has the coordinator's decision, but not the messages.

**Cost.** Two new messages, `StoreRequest` and `StoreReply`. An object of over 32 MiB does not pass this way, and shards never do. So layers that only a host without the store holds are saved only after they have moved, with or without etcd.
