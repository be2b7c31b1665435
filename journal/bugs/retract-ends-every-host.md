# `--retract` ended every host of a live run

Severity: crash or hang. Status: fixed.

**How it showed.** A host joined a live run with `--from-save STEP --retract`. The others exited 1 with "While this host was away", which neither systemd nor Slurm restarts.

**Found by.** An independent tester of faults in the network.

**Cause.** A host treated every retraction as a finding, in which it might be the faulty one.

**Fix.** A host follows a `--retract` that is still pending and has no finding behind it. A host that learns of it only once it is final has been away, and still exits 1.

**Cost.** A user who knows that a machine miscalculates must stop it before retracting.

**Test.** `tests/agent/test_going_back.py::test_a_host_follows_a_retract_unless_a_finding_came_before_it`.
