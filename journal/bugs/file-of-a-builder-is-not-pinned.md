# A large file that a builder reads was not pinned

Severity: wrong answer. Status: fixed.

**How it showed.** A resume took a vocabulary of 30 KB with ten renumbered entries, and finished with other bits.

**Found by.** An independent tester of ordinary jobs.

**Cause.** Of a builder's reads, only small files of settings were pinned.

**Fix.** Each start compares all files that a builder opens in Python, by their sizes and first 256 MiB. The host's own files and caches are left out. A run that began earlier has no such pins.

**Cost.** A start reads those files once more for each layer that opens them.

**Test.** `tests/preflight/test_builders.py::test_a_large_file_that_a_builder_reads_is_pinned`
