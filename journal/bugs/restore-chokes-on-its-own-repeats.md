# A restore over a thin link choked on its own repeats

Severity: crash or hang. Status: fixed.

**How it showed.** At 3 Mbit/s from S3, a download of 48 s took 136 s or never ended, and fetched three times the checkpoint.

**Found by.** An independent tester of the limits.

**Cause.** Reads were repeated and given up by their age, while four shared the link. None was cancelled, so each also took the link from the next attempt.

**Fix.** A read from S3 reports each 256 KiB. One that gets on is never given up, and only one such at a time gets a repeat, since a single connection may trickle by itself. The losers are cancelled at their next chunk.
A mounted directory needs none of this: repeats share the kernel's cache.

**Cost.** None measured.

**Test.** `tests/checkpoint/test_timeouts.py::test_reads_that_get_on_are_not_given_up_and_their_repeats_are_cancelled`.
