# A list made from a `Mixture` lacked some examples

Severity: wrong answer. Status: fixed.

**How it showed.** With `[f(x) for x in mixture]` as the data set, 90 of 200 examples never came.

**Found by.** An independent tester of the fixes.

**Cause.** Iteration gave the first `len` turns, in which a small source repeats.

**Fix.** It gives each example once, as an evaluation does.

**Cost.** Such a list no longer follows the weights once a source has run out.

**Test.** `tests/data/test_listed_mixtures.py`
