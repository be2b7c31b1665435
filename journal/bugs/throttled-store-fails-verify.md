# `verify` exited 1 if S3 throttled for two seconds

Severity: wrong answer. Status: fixed.

**How it showed.** Status 1 says that a promise was broken, and the run was sound.

**Found by.** An independent tester.

**Cause.** Each request had three tries within a second, and only an error on `run.json` became status 2.

**Fix.** `verify`, `export` and `history` wait 30 s for a store, and so do `evaluate` and `replay` as they read a checkpoint. If it stays away, `verify` and `replay` exit 2.

**Cost.** None.

**Test.** `tests/observe/test_verify.py::test_a_store_that_throttles_breaks_no_promise`
