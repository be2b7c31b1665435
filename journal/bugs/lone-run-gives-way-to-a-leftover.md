# A sound run of one host gives way to a host that has another run's checkpoints at the same path

Severity: broken promise. Status: open.

**How it showed.** One `join` trains a new run. A second comes with the same token, etcd and `--dir`, but its mount is missing, and under it lies an earlier run.
The first host exits 2, and the second trains the earlier run. No checkpoint is harmed: mount the directory, and start again with the `--forget-run` that the refusal names.

**Cause.** It is [the emptied etcd](late-mount-and-an-emptied-etcd.md) in a mirror. In both, a lone host began a run where etcd had no entry, and a second host has an
older run. etcd and both directories hold the same, and only the user knows which directory is the mounted one.

**Fix.** None. A rule that is right here is wrong there, as the earlier one was. Going by the number of steps only moves the mistake. We keep the rule that protects a large
cluster after a loss of power. A run is safe from it once a second `join` has started in its directory.

**Test.** `tests/agent/test_whose_store.py::test_a_sound_run_of_one_host_keeps_out_a_host_with_another_run_s_checkpoints`, expected to fail.

**Cost.** None.
