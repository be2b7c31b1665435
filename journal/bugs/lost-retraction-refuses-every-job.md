# A run whose ledger had lost a `--retract` could refuse every job

Severity: lost work. Status: fixed.

**How it showed.** Its rates had since changed from step 45 on. That job did not fit the retracted steps, which stood again, and the first job did not fit `run.json`.

**Found by.** An independent tester of the fixes to stops and lost entries.

**Cause.** Only the ledger knew of the retraction.

**Fix.** A plain going back keeps a later checkpoint until the run has got as far. So if none is left, a lost timeline counts as a retraction, in a start's checks and in the entry that takes the checkpoints back in.

**Cost.** If it was a plain one, the few steps that only the earlier timeline had are no longer compared. A start lists the history once more.

**Test.** `tests/checkpoint/test_advice.py::test_steps_stay_retracted_although_the_ledger_has_lost_that`
