# A stray file among the logs made `verify` and `history` fail on a sound run

Severity: broken promise. Status: fixed.

**How it showed.** With a `.DS_Store` in `history/` or `evidence/`, both said that the record was damaged.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Every listed file was read as a segment.

**Fix.** Only files with a segment's name are read.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** None.
