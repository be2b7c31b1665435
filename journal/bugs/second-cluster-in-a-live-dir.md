# A `join` with another etcd trains in a live run's directory

Severity: wrong answer. Status: fixed.

**How it showed.** A second `sbatch` trained beside the first. With other rates, 97 steps got two losses. With other flags it ended the first run, or deleted its extra checkpoints.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only `run` and `reference` looked for a live run. A `join` took a status with another etcd for a copy's.

**Fix.** A `join` whose etcd has never seen the run watches such a status. If that is rewritten, the host waits for that run to stop, and after 12 deadlines it exits 2. A first form waited only while it changed, and an independent tester got in during a failover. [Two starts at once](two-clusters-start-at-once.md) remain.

**Test.** `tests/agent/test_backups.py::test_a_host_with_another_etcd_stays_out_of_a_live_run_s_directory`, and the test after it.

**Cost.** A start with a new etcd takes 3 s longer after a kill, or on a copy of a live run.
