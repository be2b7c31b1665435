# An outage of the data's S3 server holds up a stop, and silences `reference`

Severity: broken promise. Status: open.

**How it showed.** A stop saved within 1.5 s, but took all of `--stop-timeout`, and `status` then said "dead". `reference` waits for that server without a warning.

**Found by.** An independent tester of the fixes.

**Cause.** Probably a spot check waits for the data without a limit.

**Fix.** None yet.

**Test.** There is none yet.
