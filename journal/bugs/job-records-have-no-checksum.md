# `verify` misses a changed digit in the records of the job

Severity: broken promise. Status: open.

**How it showed.** With one digit changed in `run.json` or `arithmetic.json`, `verify` exits 0. A resume is then refused, as if the job had been edited. No wrong step is trained.

**Found by.** An independent tester of the operator's tools.

**Cause.** Those files and the ones in `fingerprints/` have no checksum, and `verify` does not load the job.

**Fix.** None yet. They need a checksum that earlier runs may lack.

**Test.** `tests/observe/test_verify.py::test_a_changed_digit_in_the_record_of_the_arithmetic_fails` is expected to fail.

**Cost.** The refusal shows the difference. Put the file back from a copy.
