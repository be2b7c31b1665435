# `verify` passed a run whose arithmetic.json was damaged or missing, which no host can resume

Severity: wrong answer. Status: fixed.

**How it showed.** `verify` exited 0, and the resume exited 1.

**Cause.** `verify` never read the file.

**Fix.** It reads the file, and requires it once there is a checkpoint.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`, in `TAMPERING`.

**Cost.** None.
