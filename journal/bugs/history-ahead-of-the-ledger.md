# A copy whose history was newer than its ledger resumed from an older step in silence

Severity: lost work. Status: fixed.

**How it showed.** The history reported step 70 as saved, and the ledger and `saves/` ended at 60. A start took step 60 without a word, although `verify` failed the copy.

**Found by.** A lead from an earlier review, which a test then reproduced.

**Cause.** A start looked for lost entries only if it found a whole checkpoint that the ledger did not know.

**Fix.** It also exits 1 if the history ends with a later checkpoint, or on a later timeline. The `--from-save` that it names skips the timelines that the history has used.

**Cost.** A launch lists the history once more, and reads it back to the last checkpoint. A lost emergency checkpoint leaves no such trace.

**Test.** `tests/checkpoint/test_advice.py::test_a_copy_whose_history_is_newer_than_the_rest_resumes_only_on_an_order`
