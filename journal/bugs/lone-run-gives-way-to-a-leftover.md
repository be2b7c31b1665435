# A sound run of one host gives way to a host that has another run's checkpoints at the same path

Severity: broken promise. Status: fixed.

**How it showed.** One `join` trains a new run. A second comes with the same token, etcd and `--dir`, but its mount is missing, and under it lies an earlier run.
The first host exits 2, and the second trains the earlier run. That happened even if its `--forget-run` named the earlier run.

**Cause.** The rule for [an emptied etcd](late-mount-and-an-emptied-etcd.md) took any run with a checkpoint for the cluster's real one.

**Fix.** The earlier run's `status.json` must show that it is more than a leftover: this `--etcd` trained it, or another machine had a part in it, so that it is on shared storage. And `--forget-run` must not name it.
A leftover of this very cluster has an entry in etcd, so the new run was begun with `--forget-run`, and never gives way. If etcd has lost that entry, it is the case of the emptied etcd.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_last_entry.py::test_a_run_of_one_host_gives_way_only_to_one_that_this_etcd_or_other_machines_have_trained`.

**Cost.** A real run that only one machine has trained, with another etcd, no longer displaces a new one. Its host exits 2 and names the `--forget-run` to use.
