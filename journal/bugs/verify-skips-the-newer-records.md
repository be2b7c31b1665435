# `verify` passed a directory whose fingerprints or hint kept every host from resuming

Severity: wrong answer. Status: fixed.

**How it showed.** With a file in `fingerprints/` cut short, or a flipped bit in `newest-save.json`, `verify` exited 0 and every resume failed.

**Found by.** An independent tester of the operator's tools.

**Cause.** Earlier fixes had added those files, and `verify` did not read them.

**Fix.** `verify` reads them, names the damaged file, and says that it can be deleted. [A changed digit in a record](job-records-have-no-checksum.md) is another matter.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** None.
