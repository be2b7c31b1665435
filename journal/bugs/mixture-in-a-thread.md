# A `Mixture` that a wrapper read in a thread never reached some examples

Severity: wrong answer. Status: fixed.

**How it showed.** A wrapper read it in a thread, for a timeout. Without the thread, the job was refused.

**Found by.** An independent tester of jobs and exports.

**Cause.** Where a mixture stands was kept in a context variable, which a thread does not inherit.

**Fix.** It is kept for the whole process, which loads one example at a time.

**Cost.** None.

**Test.** `InAThread` among the wrappers of `tests/data/test_mixture_counts.py`.
