# `verify` failed a sound run whose replicas had been corrupt long before

Severity: wrong report. Status: fixed.

**How it showed.** One of three replicas was outvoted for a flipped moment. `verify` said that only the rejected update vouched for that step's state.

**Found by.** An independent tester, with random bit flips.

**Cause.** `verify` passed over the last update of each generation of any worker that had ever been evicted for corruption. The two sound replicas had been, many generations earlier.

**Fix.** It takes a worker's updates again in every layout after its last such eviction.

**Cost.** None.

**Test.** `tests/observe/test_unconfirmed_evidence.py::test_a_worker_that_was_once_corrupt_vouches_for_later_updates`
