# A source repeats examples if one fork transforms it and the next does not

Severity: wrong answer. Status: fixed.

**How it showed.** The second fork reads again what the first has read.

**Found by.** The author of [the fix that caused it](equal-length-erases-a-dropped-source.md), which stays, since there a source lost its whole position.

**Cause.** The records do not tell a transformed source from another of its length.

**Fix.** The fork [asks instead of guessing](../no-guesses.md).

**Test.** `tests/data/test_mixture_counts.py::test_a_source_goes_on_after_a_transform_has_come_and_gone`.
