# After two hangs that ended by themselves, a third in the same call is noticed late

Severity: broken promise. Status: cannot be fixed.

**How it showed.** A call took 7 s twice, under a deadline of 5 s. Its timeout is then 21 s, and a warning says so.

**Found by.** Reading what [the fix for the second hang](stall-raises-its-own-timeout.md) leaves out.

**Cause.** The second overrun counts as a measurement.

**Why there is no fix.** Take a job whose call needs 7 s in every tenth step, and a worker that hangs for 7 s twice and then for good. Until 7 s into the third such call they look the same. So an eviction at 5 s hits the healthy job too, in every tenth step. That was built, and the job failed at step 40. A cap on the timeout, or forgetting a measurement, does the same to a job whose call is longer or rarer. Only the user knows, and can say so with `--call-timeout`.

**Test.** `tests/worker/test_repeated_hangs.py` is expected to fail.
