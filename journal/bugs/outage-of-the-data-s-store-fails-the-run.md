# An outage of the server of `TokenShards` failed the run, or cost its unsaved steps

Severity: crash. Status: fixed.

**How it showed.** S3 was down for 15 s, and the run exited 1. When S3 froze instead, every worker was evicted as stuck in the data set.

**Found by.** Independent testers of the stores, of jobs and of the operator's tools.

**Cause.** Our reader's errors and waits counted as the job's own.

**Fix.** Such an error is a `DataAway`. The coordinator retries the step, and leaves out a host that alone has the error, but never fails the job for it. The wait does not count against the call timeout. Every other process waits for the server, so no check of the data is skipped.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_a_run_outlasts_a_server_of_its_token_shards_that_fails_or_hangs`.

**Cost.** A mistyped endpoint is refused only after 90 s.
