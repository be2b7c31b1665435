# A hook that waits for a pool of processes delays every start by minutes

Severity: crash or hang. Status: fixed.

**How it showed.** A hook waited for a `ProcessPoolExecutor`. The first step came after 160 s, and with fae5830 after 10 s.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The confined trials are [cut off from other processes](late-trials-reach-a-helper.md), so each waited until its timeout.

**Fix.** There, such a pool calls the function in the confined process itself, when the result is asked for. A hook that waits for another process in some other way still costs each trial its 20 s.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
