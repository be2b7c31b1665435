# A `--forget-run` that stayed on the line after a restore began a new run

Severity: lost work. Status: fixed.

**How it showed.** The flag was named for an empty directory, and a backup was put back. When the mount was missing later, the host began at step 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** For a directory without the run, the name was the run's id, which covers all its later entries.

**Fix.** If the run goes on with that flag on the line, its entry says so, and gets a name of its own.

**Cost.** None.

**Test.** `tests/agent/test_last_entry.py::test_the_flag_is_spent_once_the_run_that_it_names_has_gone_on`.
