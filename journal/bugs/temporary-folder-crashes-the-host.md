# A temporary folder that was missing, cleaned or read-only crashed the host

Severity: crash or hang. Status: fixed.

**How it showed.** `run` ended unsaved when its etcd died after a cleaning of `TMPDIR`, and a finished host exited 1 on a read-only disk.

**Cause.** No OSError of these folders was caught.

**Fix.** etcd gets a new folder, or the run trains without it. A folder that cannot be removed stays, and a start without one is refused.

**Test.** `tests/cli/test_bad_input.py::test_etcd_dies_after_its_folder_was_removed`

**Cost.** None.
