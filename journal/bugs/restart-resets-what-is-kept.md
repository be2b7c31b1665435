# A restarted host undid a later `--keep-saves`

Severity: lost work. Status: fixed.

**How it showed.** A host joined with `--keep-saves 20`. A scheduler restarted another with its old `--keep-saves 4`, and the next clean-up deleted 16 checkpoints. `--keep-every` went back likewise.

**Found by.** An independent tester, by reading.

**Cause.** Every start counted as giving the flags again.

**Fix.** The ledger records which values a joining host has replaced. Those are spent: a later host that has one warns and ignores it, unless it resumes a run that was stopped or has ended.

**Cost.** Returning to the very same value takes a stop.

**Test.** `tests/agent/test_launch_search.py::test_a_restarted_host_does_not_undo_what_a_later_one_was_told_to_keep`
