# A disputed update can be kept if no third host can check it

Severity: wrong answer. Status: open.

**How it showed.** Two workers of one host make the same wrong update, and outvote the only other host of their group. The run goes on with wrong bits, unless a spot check finds them.

**Cause.** By the votes, that looks just like a sound host that outvotes a faulty worker.

**Fix.** [The cases with enough other hosts](one-host-decides-a-dispute.md) and [the last side of a tie](last-side-of-a-tie-decides-it.md) are fixed. Counting two hosts that differ as a tie was tried, in one line of `_majority`. The run then ends with status 1 and no wrong step. But one transient error in the lone worker then evicts all three and costs a restore, and a lasting one ends a run that now finishes. So it was not kept. Another worker would have to repeat only the disputed update, and none keeps the state from before it. That was not attempted.

**Test.** `tests/simulation/test_known_issues.py::test_a_wrong_update_that_one_replica_has_disputed_is_not_kept` is expected to fail.

**Cost.** After an eviction for differing hashes in so small a run, check it with `verify --against` a reference.
