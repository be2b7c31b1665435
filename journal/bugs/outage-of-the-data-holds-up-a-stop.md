# An outage of the data's S3 server holds up a stop, and silences `reference`

Severity: broken promise. Status: fixed.

**How it showed.** A stop saved within 1.5 s, but took all of `--stop-timeout`, and `status` then said "dead". `reference` waits for that server without a warning.

**Found by.** An independent tester of the fixes.

**Cause.** The host waited for its last spot checks, which waited for the data without a limit, and in silence.

**Fix.** A load that begins to wait says so. `reference` then warns. A checker tells its host, which in a stop waits only a deadline for it, and warns that checks are left open.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_an_outage_of_the_token_shards_is_reported_and_holds_up_no_stop`.

**Cost.** Those checks would have had their answer if the server had come back within `--stop-timeout`.
