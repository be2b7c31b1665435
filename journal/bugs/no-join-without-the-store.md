# No host can join while every member lacks the store

Severity: broken promise. Status: open.

**How it showed.** All hosts of a run had lost the store, and a new host had it. At `11de66a` that host joined, and saved. Now it warns, and waits until one member has the store again.

**Found by.** An independent reading of the tests that had become weaker.

**Cause.** A member must find a file that the new host has made: see [launches](../launches.md).

**Why it cannot save.** Copy the run's directory after the members have lost it. One new host gets the copy, and another the original. Both read the same bytes, and no member can read what either writes, so every exchange of messages is the same for both. If they may save, the first reports checkpoints that the run's store never gets, and its ledger parts from the run's. That loses confirmed work, where waiting loses only time.

**Fix.** None yet. Left to try: let the host compute, but neither use its store nor stand for election until its proof is done. That adds its workers, but no checkpoint.

**Test.** `tests/agent/test_joining_without_the_store.py` is expected to fail.
