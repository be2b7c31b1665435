# After a loss of power, a host whose mount was late began a second run on its own disk

Severity: lost work. Status: fixed.

**How it showed.** It trained from step 0, and reported checkpoints that no other host could read, even after the real run had resumed. An old copy of
the directory had the same effect.

**Cause.** etcd knew of a run only through a live coordinator's claim.

**Fix.** etcd keeps a signed entry without a lease for each token and `--dir`, with the run's id and its last checkpoint
(`coordinator/registration.py`). A host whose directory disagrees waits, and then exits 2. A coordinator puts the entry back if etcd loses it. If etcd
loses it while all hosts are down, nothing is left to compare with. The first host then begins a run, as it must in a new cluster.

An independent audit found three faults in this fix. With an emptied etcd, that first host kept the entry, and the real hosts were refused. A run that
begins without an entry is now provisional until a second host finds it in `--dir`. While it is being trained, a host that has another run's checkpoints
there takes the entry, and the provisional run's host exits 2. Second, an etcd that was restored from a snapshot with an earlier run kept out every host
that restarted. A coordinator now takes the entry back from a run that has no coordinator. Third, one relative `--dir` in two folders shared an entry, which
now goes by the absolute path.

A second audit found that a first host with an old copy went on after the real hosts had returned. The second host to start now registers its own checkpoint,
and a coordinator whose directory has not reached that one exits 2. Later hosts do not, or one with a private copy could stop a whole cluster.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_whose_store.py::test_so_does_a_lone_host_with_an_old_copy`,
`tests/agent/test_whose_store.py::test_if_etcd_was_emptied_too_the_run_of_a_host_without_its_mount_gives_way`,
`tests/agent/test_last_entry.py::test_a_live_run_takes_its_path_back_from_a_lone_host_or_an_old_snapshot_but_not_from_a_live_cluster`,
`tests/agent/test_last_entry.py::test_an_entry_cannot_be_forged_and_belongs_to_one_token_and_one_path`,
`tests/agent/test_whose_store.py::test_a_host_with_an_old_copy_trains_on_it_only_if_told_to`,
`tests/agent/test_whose_store.py::test_the_first_host_after_a_loss_of_power_waits_for_its_mount`,
`tests/agent/test_last_entry.py::test_an_entry_cannot_be_forged_and_belongs_to_one_token_and_one_path`

**Cost.** To begin again in a deleted directory, or from a backup, `join` needs `--forget-run ID`. A coordinator writes to etcd after a checkpoint, at
most twice a second.
