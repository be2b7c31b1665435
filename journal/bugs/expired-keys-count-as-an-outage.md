# Expired keys for the data's S3 server hung the run

Severity: crash or hang. Status: fixed.

**How it showed.** The run waited for good, with its steps unsaved. It was never released.

**Found by.** An independent tester of the fixes.

**Cause.** `ExpiredToken` and three other final refusals counted as outages.

**Fix.** They are denials, so the job fails and saves its last good step.

**Cost.** None.

**Test.** `tests/checkpoint/test_denials.py`
