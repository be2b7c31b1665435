# Edited data trained on for epochs if no detector had seen its file

Severity: wrong answer. Status: fixed.

**How it showed.** Clips in `speaker/chapter/`, or images whose paths lay in an array, were read in C. One was replaced, and the run trained on it for four epochs without a word.
So it was with a block of tokens that a mount showed under its old times. The same detectors refused sound jobs: a second host on one SQLite file, HDF5 that is opened at the first read, and a `collate` with a thread pool.

**Found by.** Independent testers.

**Cause.** Examples were pinned only if a trial at the start had seen bytes that no file explained. That count of bytes was too generous for the first cases, and took `/sys` for data in the last.
The proof that a mount's cache cannot be noticed assumed old bytes, which do no harm.

**Fix.** [What a data set returns is always pinned](../example-pins.md). Bytes are counted only for `collate`.

**Test.** `tests/data/test_example_pins.py`.

**Cost.** About 35 µs for each example in its first epoch, and 15 µs later. An example that draws random numbers is loaded twice.
