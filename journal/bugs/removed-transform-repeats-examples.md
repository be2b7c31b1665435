# A source repeats examples if one fork transforms it and the next does not

Severity: wrong answer. Status: open.

**How it showed.** The second fork reads again what the first has read.

**Found by.** The author of [the fix that caused it](equal-length-erases-a-dropped-source.md), which stays, since there a source lost its whole position.

**Cause.** The records do not tell a transformed source from another of its length.

**Fix.** None yet. Left to try: also record an example's hash without the wrappers around its data set.

**Test.** `tests/data/test_mixture_counts.py::test_a_source_goes_on_after_a_transform_has_come_and_gone` is expected to fail.
