# A write to S3 that arrived late took steps out of the history

Severity: lost work. Status: fixed.

**How it showed.** After one 504 the history lacked 49 of 60 steps. An earlier history that ended at step 80 of 550
([repair-bugs.md](../repair-bugs.md)) had been mended only for failures that the log heard of.

**Cause.** The S3 client repeated the request by itself. So the log went on rewriting that segment, and the first request put the old contents back.

**Fix.** `put` makes its first request without the client's retries, and says if it needed more. The log then starts a new segment. The simulation
delivers such writes late, both the failed and the repeated ones.

An independent audit showed that a gateway which applies a write again, after acknowledging it, still shortened a log. Now each write of a segment names the
version that it replaces (`If-Match`), so the server rejects a second copy. A server that ignores or refuses that header is used as before, without this protection.

**Test.** `tests/checkpoint/test_store.py::test_a_write_that_a_gateway_applies_again_takes_nothing_out_of_a_log`,
`tests/checkpoint/test_store.py::test_a_request_that_s3_s_client_repeated_takes_nothing_out_of_a_log`,
`tests/simulation/test_simulation.py::test_trusting_the_store_is_caught`

**Cost.** Writes of logs to S3 are conditional. Their number is the same.
