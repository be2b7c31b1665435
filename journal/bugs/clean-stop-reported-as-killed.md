# After a clean stop, status could say that the run was killed

Severity: broken promise. Status: fixed.

**How it showed.** SIGTERM went to every process of a `run`, and so to its etcd, soon after an election.

**Cause.** The dismissed workers' connections closed while the claim was missing from the new etcd. The coordinator took that for a rival, and resigned without a last status.

**Fix.** A dismissed worker's exit is no sign of a rival.

**Test.** `tests/simulation/test_stops.py::test_a_dismissed_worker_s_exit_is_no_sign_of_a_rival`

**Cost.** None.
