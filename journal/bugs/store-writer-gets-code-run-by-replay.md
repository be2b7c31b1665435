# Another user who could write to the run's folders got code run by the owner's `replay`

Severity: security. Status: fixed.

**How it showed.** They replaced a manifest with a record that named their own job file. `--from-save` copied it into a file of the owner's, which
they renamed to run.json.

**Cause.** `replay` checked the owner and mode of run.json, but not of its folder, and going back copied bytes that it had not decoded.

**Fix.** `replay` trusts run.json only in a folder that nobody else can write. A manifest is set aside only if it decodes, and is encoded anew.

**Test.** `tests/observe/test_replay.py::test_a_job_path_is_not_trusted_if_others_can_rename_files_to_run_json`.

**Cost.** In a folder that a group can write, `replay` needs `--job`.
