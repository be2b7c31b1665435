# A failed `--from-save` of the newest checkpoint lifted the bars on bad machines

Severity: wrong answer. Status: fixed.

**How it showed.** The resume was refused, but the barred machine could take part in the next one.

**Found by.** A lead from an earlier review, which a test then reproduced.

**Cause.** Bars came back only together with checkpoints that had been set aside, and there were none.

**Fix.** A failed going back is also undone if it has lifted a bar.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_a_failed_going_back_to_the_newest_checkpoint_lifts_no_bar_and_spends_no_flag`
