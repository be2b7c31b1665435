# A requeued job of Slurm did not wait for a late mount, or was locked out

Severity: lost work. Status: fixed.

**How it showed.** A job was requeued on a node whose mount was late. It began at step 0 beneath the mount point, and reported checkpoints. With a lasting etcd, a job that had been killed was refused for its token.

**Found by.** An independent tester of the operator's tools.

**Cause.** `deploy/slurm.sh` made a new token, and by default a new etcd, for each job. etcd's entry and the hosts' notes count only for one token and one etcd.

**Fix.** The script keeps its token in a file. A machine also notes which mount held each `--dir`, whatever the token and the etcd. If the path now leads to another place, which lacks that run, it waits.

**Test.** `tests/agent/test_whose_store.py::test_a_late_mount_is_waited_for_with_a_new_etcd_too` and `tests/agent/test_whose_store.py::test_the_script_for_slurm_gives_each_job_the_same_secret_token`.

**Cost.** One more note. A new run at the same path on another mount needs `--forget-run`, even with another etcd. A user's jobs share one token.
