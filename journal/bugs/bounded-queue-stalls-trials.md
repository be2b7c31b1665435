# A hook that logged through a bounded queue delayed a start by 100 s

Severity: crash or hang. Status: fixed.

**How it showed.** With `multiprocessing.Queue(8)` the first step came after 113 s, and spot checks stopped answering.

**Found by.** An independent tester of [the fix](late-trials-reach-a-helper.md). No release had this bug.

**Cause.** A trial's items went nowhere, but each took a place in the queue for good.

**Fix.** In a trial, `put` does nothing.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
