# The advice for a damaged entry of the ledger destroyed the run

Severity: lost work. Status: fixed.

**How it showed.** `verify` said to delete all entries from a damaged old one on. The next start began at step 0, and deleted every checkpoint.

**Found by.** An independent tester of the operator's tools.

**Cause.** That advice was meant for an entry which the run needs. And a clean-up takes the files of a checkpoint without an entry for a dead attempt.

**Fix.** `verify` advises no deletion for such an entry. A start stops if the store has a whole checkpoint that the history reports and the ledger lacks (`checkpoint/forgotten.py`). The `--from-save` that it names takes them back in, for good.

**What remains.** A checkpoint that neither the ledger nor the history names looks exactly like one whose commit was cut off, and is deleted unless etcd or a host remembers its entry.

**Cost.** A launch lists `saves/` once.

**Test.** `tests/checkpoint/test_advice.py::test_verify_advises_no_deletion_for_an_entry_that_the_run_does_not_need`, `tests/checkpoint/test_advice.py::test_deleting_the_entries_after_a_lost_one_loses_no_checkpoint`.
