# A backup of a live run lost its newest checkpoints at its first start

Severity: lost work. Status: fixed.

**How it showed.** A copy in alphabetical order had a ledger and a history up to step 250, and whole checkpoints up to 655. The first clean-up deleted those, permanent ones too.

**Found by.** An independent tester of the operator's tools.

**Cause.** A checkpoint that the history did not report was taken for an attempt whose coordinator had died before the entry.

**Fix.** A step is always recorded before its manifest is written. So a whole checkpoint beyond the history's end counts as one whose entry is lost: a start exits 1, and any `--from-save` takes it in.

**Cost.** Such checkpoints are kept for good.

**Test.** `tests/checkpoint/test_advice.py::test_a_copy_keeps_the_checkpoints_that_are_newer_than_its_ledger_and_its_history`
