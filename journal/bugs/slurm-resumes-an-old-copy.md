# Under Slurm, a moved run's old copy resumed

Severity: lost work. Status: fixed.

**How it showed.** The run had gone on at its new path. A job with the old path trained from the older checkpoint there.

**Found by.** A lead from an earlier review, which a test then reproduced.

**Cause.** A note of the run counted only for the same host and the same etcd, and each job has others.

**Fix.** `deploy/slurm.sh` sets `UNBROKEN_CLUSTER` when it starts its own etcd. Notes are then kept under that name, and reach other nodes through the shared home, as the token does.

**Cost.** A backup now needs `--forget-run` under Slurm too, and a copy that is to train as well needs another name. Nodes that share no home have only their own notes.

**Test.** `tests/agent/test_last_entry.py::test_a_named_cluster_remembers_a_moved_run_with_another_etcd_and_other_hosts`. It was not tried on a real Slurm.
