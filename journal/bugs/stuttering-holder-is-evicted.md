# A cut evicted a stalling worker that held the last copy of its layers

Severity: lost work. Status: fixed.

**How it showed.** A stage's only worker kept stalling, and lost its link to one of two replicas. It was evicted, and the run restored.

**Found by.** An independent tester of [the fix](cut-with-a-stuttering-end.md). No release had this bug.

**Cause.** The stalling end was chosen before the number of replicas counted.

**Fix.** It is preferred only if it has a replica.

**Test.** `tests/simulation/test_last_holders.py::test_a_cut_spares_a_last_holder_that_keeps_stalling`.

**Cost.** None.
