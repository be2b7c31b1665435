# A run whose directory was moved away saved into a new run at that path, which then loaded its weights

Severity: wrong answer. Status: fixed.

**How it showed.** The old run deleted the new run's reported checkpoints. The new job resumed from the other job's step 250, and exited 0 with a
wrong hash.

**Cause.** Any directory with a `run.json` was accepted, S3 was not checked at all, and a manifest did not name its run.

**Fix.** Both stores compare the id in `run.json` with the process's own, and count as unreachable while it differs. Manifests name their run. On S3
one write can slip between the check and the request. Such a manifest has no receipt, so it is ignored and replaced.

**Test.** `tests/checkpoint/test_store.py::test_a_run_changes_nothing_in_a_store_that_has_become_another_s`,
`tests/checkpoint/test_counting.py::test_a_checkpoint_that_was_copied_from_another_run_is_not_loaded`,
`tests/checkpoint/test_counting.py::test_the_last_write_of_the_run_that_had_this_path_before_neither_counts_nor_blocks`

**Cost.** One small read for each use of a directory, and for each write, delete and listing on S3. Older versions cannot read the new manifests.
