# A failed spot check is forgotten if the run is stopped while no host reaches the store

Severity: wrong answer. Status: cannot be fixed.

**How it showed.** The store is away, a check fails, and a signal ends the wait. The host exits 1 and names the `--from-save` to use. A plain resume is then accepted all the same.

**Cause.** The store is the only thing that must outlive the hosts, and it cannot be written. The next start sees the same store as after a sound run that lost its power during the outage.

**Fix.** None. To be safe, every resume after such an end would have to go back 100 steps, to before checkpoints that were reported as saved. A note on the host's disk or in etcd would reach only some resumes.

**Test.** `tests/agent/test_findings.py::test_a_finding_outlives_a_stop_while_the_store_is_away`, expected to fail.

**Cost.** None.
