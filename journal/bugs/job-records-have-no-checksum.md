# `verify` misses a changed digit in the records of the job

Severity: broken promise. Status: fixed.

**How it showed.** With one digit changed in `run.json` or `arithmetic.json`, `verify` exits 0. A resume is then refused, as if the job had been edited. No wrong step is trained.

**Found by.** An independent tester of the operator's tools.

**Cause.** Those files and the ones in `fingerprints/` have no checksum, and `verify` does not load the job.

**Fix.** Each such file ends with a `checksum` of the bytes before it, which every reader checks (`checkpoint/records/checked_json.py`).

**Test.** `tests/observe/test_verify.py::test_a_changed_digit_in_the_record_of_the_arithmetic_fails`.

**Cost.** The lists in `fingerprints/` are now objects. Files of earlier versions have no checksum, and are read as before. Whoever edits such a file must remove its checksum.
