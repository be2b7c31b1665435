# `export` ignored the umask

Severity: security. Status: fixed.

**How it showed.** With the umask 077, the weights had the mode 0666 in a shared scratch folder.

**Found by.** An independent tester of the operator's tools.

**Cause.** safetensors writes files for their owner alone, and `export` replaced that mode with the folder's.

**Fix.** They get the mode of a file that was newly made there.

**Cost.** None.

**Test.** `tests/observe/test_export_folder.py`: `test_the_files_follow_the_umask_and_only_drafts_in_use_stay`.
