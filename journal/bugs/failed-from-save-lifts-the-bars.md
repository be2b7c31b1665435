# A `--from-save` that failed lifted all bars

Severity: wrong answer. Status: fixed.

**How it showed.** The going back was undone, but the barred machine could join again, and a checkpoint with wrong bits was saved.

**Found by.** An independent tester of the core.

**Cause.** Reinstating put back the checkpoints and the mismatches, and no bars.

**Fix.** A timeline keeps the bars that it lifts, and one that is undone lifts none.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_a_going_back_that_fails_lifts_no_bar`
