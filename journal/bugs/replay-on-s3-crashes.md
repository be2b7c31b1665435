# `replay` of a run on S3 died of a segmentation fault

Severity: crash or hang. Status: fixed.

**How it showed.** `unbroken replay s3://runs/a --job job.py --step 7` exited with SIGSEGV every time, and printed nothing.

**Found by.** An independent tester of the core.

**Cause.** Since [an earlier fix](reference-exits-0-unfinished.md) the job runs in a forked child. `replay` read `run.json` before the fork, which started the S3 client's threads.

**Fix.** After it has read the record, `replay` always starts itself again, as it did already when the arithmetic needed other environment variables.

**Test.** `tests/observe/test_replay.py::test_a_run_on_s3_is_replayed`.

**Cost.** None.
