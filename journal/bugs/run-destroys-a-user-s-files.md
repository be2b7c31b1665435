# A run deleted and overwrote a user's files in its directory

Severity: lost work. Status: fixed.

**How it showed.** An export in a checkpoint's folder and a file in `.drafts/` were deleted. An earlier `status.json` was overwritten.

**Found by.** An independent tester, from an earlier tester's lead.

**Cause.** The clean-ups took every file in those folders for their own.

**Fix.** They delete only files with the names that a run writes. A new run refuses a directory in which it would overwrite one of its small records.

**Cost.** Six reads at the start of a new run.

**Test.** `tests/checkpoint/test_what_survives.py`, `tests/checkpoint/test_advice.py::test_a_new_run_refuses_to_overwrite_a_user_s_file`, `tests/checkpoint/test_store.py::test_a_sweep_spares_files_that_no_store_wrote`.
