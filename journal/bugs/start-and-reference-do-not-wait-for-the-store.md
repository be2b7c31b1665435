# `run` did not wait for S3 at its start, and one brief error ended a `reference`

Severity: crash. Status: fixed.

**How it showed.** While S3 answered 503, `run` exited 2 at once. Two seconds of it ended a `reference`, which then had to begin again.

**Found by.** An independent tester of the stores.

**Cause.** Only some stages of a start were retried, and nothing in `reference`.

**Fix.** One loop, `keep_trying`, serves them all. `reference` waits for as long as it takes, with a warning.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_a_command_outlasts_outages_at_its_start_and_later`.

**Cost.** `run` refuses a server that is not there only after twelve deadlines, though it warns at once.
