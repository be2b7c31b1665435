# The advice for a damaged first entry locked the run for good

Severity: lost work. Status: fixed.

**How it showed.** With all entries deleted as advised, every command asked for the folder to be put back, although `saves/` had whole checkpoints.

**Found by.** An independent tester of the operator's tools.

**Cause.** Lost checkpoints could be taken only into a ledger that had an entry.

**Fix.** The message names a `--timeline 1 --from-save`. That start writes an empty first entry, and goes on as for any lost entries.

**Cost.** The empty entry stays if that start is then refused. Later starts exit 1 with the advice for lost entries, and the real folder can still be put back in its place.

**Test.** `tests/checkpoint/test_advice.py::test_a_run_that_has_lost_its_whole_ledger_can_go_on`
