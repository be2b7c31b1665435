# A fork would not replace the export of its first checkpoint

Severity: broken promise. Status: fixed.

**How it showed.** `export` exited 2, and called it another run's.

**Found by.** An independent tester of the operator's tools.

**Cause.** A run knew its exports by its `step` events, and a fork has none for its first step.

**Fix.** The fork's first step counts too, unless the export has the id of another run, such as the parent. Going by the id alone was wrong: a copy of a run has the same id, and may have trained further.

**Cost.** None.

**Test.** `tests/observe/test_export_folder.py`: `test_a_fork_replaces_the_export_of_its_first_step_but_not_its_parent_s`.
