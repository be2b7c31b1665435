# A write to S3 that arrived late took steps out of the history

Severity: lost work. Status: fixed.

**How it showed.** After one 504 the history lacked 49 of 60 steps. An earlier history that ended at step 80 of 550
([repair-bugs.md](../repair-bugs.md)) had been mended only for failures that the log heard of.

**Cause.** The S3 client repeated the request by itself. So the log went on rewriting that segment, and the first request put the old contents back.

**Fix.** `put` makes its first request without the client's retries, and says if it needed more. The log then starts a new segment. The simulation
delivers such writes late, both the failed and the repeated ones.

**Test.** `tests/checkpoint/test_store.py::test_a_request_that_s3_s_client_repeated_takes_nothing_out_of_a_log`,
`tests/simulation/test_simulation.py::test_trusting_the_store_is_caught`

**Cost.** None.
