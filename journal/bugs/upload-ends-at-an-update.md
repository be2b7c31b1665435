# A worker crashed if an update began just as an upload ended

Severity: crash or hang. Status: fixed.

**How it showed.** A worker exited with a `TypeError`, once in a recorded run on S3.

**Found by.** An independent tester of recorded clusters.

**Cause.** The writer tested a field for None and then subtracted it. The training thread could clear it in between.

**Fix.** The field is read once. No other field of an attempt is cleared by one thread between another's test and use.

**Cost.** None.

**Test.** `tests/checkpoint/test_writer.py`
