# A pool's task that nobody waited for delayed every start by minutes

Severity: crash or hang. Status: fixed.

**How it showed.** A hook handed 5 s of work to a `ProcessPoolExecutor` every 1,000 updates. No step came in 150 s.

**Found by.** An independent tester of [the fix](process-pool-stalls-the-start.md). No release had this bug.

**Cause.** The confined trials ran each task as it was submitted.

**Fix.** They run it only when its result is asked for.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
