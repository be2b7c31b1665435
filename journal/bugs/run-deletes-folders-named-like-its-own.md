# `run` deleted any of the user's folders in TMPDIR whose name began with `unbroken-etcd-`

Severity: lost work. Status: fixed.

**How it showed.** A finished run in `$TMPDIR/unbroken-etcd-test` was gone after another run had started.

**Cause.** Abandoned scratch folders were recognised by name and owner alone.

**Fix.** A scratch folder has a marker file, and only folders with one are removed.

**Test.** `tests/comm/test_etcd.py::test_a_folder_that_only_has_a_like_name_is_kept`.

**Cost.** Scratch folders that an older version abandoned stay.
