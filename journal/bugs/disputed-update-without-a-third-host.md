# A disputed update can be kept if no third host can check it

Severity: wrong answer. Status: open.

**How it showed.** Two workers of one host make the same wrong update, and outvote the only other host of their group. Or a pair ties, its sound side dies, and the other is needed alone in a stage. The run goes on with wrong bits, unless a spot check finds them.

**Cause.** By the votes, the first case looks just like a sound host that outvotes a faulty worker, and the second like the sound side surviving.

**Fix.** [The cases with enough other hosts are fixed](one-host-decides-a-dispute.md). To end or pause the run here would also stop those sound runs. Another worker would have to repeat only the disputed update, which was not attempted.

**Test.** `tests/simulation/test_known_issues.py::test_a_wrong_update_that_one_replica_has_disputed_is_not_kept` is expected to fail.

**Cost.** After an eviction for differing hashes in so small a run, check it with `verify --against` a reference.
