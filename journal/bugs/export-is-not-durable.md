# `export` deleted the earlier export and reported success before anything was on the disk

Severity: lost work. Status: fixed.

**How it showed.** strace showed no `fsync`. A loss of power could leave empty files in place of both exports, after the run had cleaned up the
checkpoint.

**Cause.** Nothing was synced, and the index was written in place.

**Fix.** The new files are synced before an old one is removed, and the folder before success is reported. The index goes first and comes back last.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`, in `export_is_durable_before_it_deletes`. No power was cut.

**Cost.** An export waits for the disk.
