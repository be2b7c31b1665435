# Flat tokens in a file named .npy were refused

Severity: broken promise. Status: fixed.

**How it showed.** `TokenShards` refused a `part-0.npy` from `ndarray.tofile` as having a header.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The suffix alone decided.

**Fix.** Such a file is judged by its first bytes, which are always the same after `numpy.save`.

**Cost.** Among very many flat files, a single real one may be refused only when it is first read.

**Test.** `tests/data/test_token_widths.py::test_a_file_named_npy_is_judged_by_its_first_bytes`
