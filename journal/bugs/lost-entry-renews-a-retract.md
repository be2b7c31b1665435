# A spent `--retract` was obeyed again after the ledger had lost its end

Severity: lost work. Status: fixed.

**How it showed.** The operator deleted the entries that the message named, and started the unchanged line. It went back to step 20, and deleted nine permanent checkpoints.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only the ledger knew that the flag was spent.

**Fix.** If the store has checkpoints of a lost timeline, only a `--from-save` of the latest is obeyed. That entry also records where the history shows the lost timelines to have begun, so those flags stay spent.

**Cost.** To go back further, take the checkpoints in first.

**Test.** `tests/checkpoint/test_advice.py::test_a_retract_stays_spent_although_the_ledger_has_lost_it`
