# `--set version=1.10` passed 1.1

Severity: wrong answer. Status: fixed.

**How it showed.** With `def job(version="1.0")`, the run trained on the data of version 1.1.

**Found by.** An independent tester of jobs.

**Cause.** Only an annotation kept a text as it was typed, though the manual says that a default does too.

**Fix.** With a default of text, a number that would not print as it was typed stays text.

**Cost.** A job with `lr="auto"` and no annotation gets `1e-3` as text, as the manual says.

**Test.** `tests/cli/test_typed_values.py`
