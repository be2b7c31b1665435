# A damaged record of the open spot checks freed their checkpoint

Severity: lost work. Status: fixed.

**How it showed.** From reading only.

**Found by.** An independent reader of the code.

**Cause.** A damaged `reserve.json` or `open-checks.json` was read as empty, and a failed write of either was dropped.

**Fix.** A damaged file keeps the oldest checkpoint. The coordinator spares its reserve whether or not it could record it, and tries again at each clean-up.

**Cost.** None.

**Test.** `tests/checkpoint/test_advice.py::test_a_damaged_record_of_the_open_checks_keeps_the_oldest_checkpoint`.
