# verify failed a mended run for good, if a spot check had failed after the run's end

Severity: wrong answer. Status: fixed.

**How it showed.** A host that was away marks its finding after the run has finished. The user goes back, and the run finishes again with the right
hash. `history` had both `finished` events, and `verify` said that "the run finished with a hash that differs".

**Cause.** Going back retracted steps, evaluations and checkpoints, but not `finished`.

**Fix.** A `finished` at a retracted step is retracted too.

**Test.** `tests/agent/test_going_back.py::test_a_finding_after_the_end_retracts_the_end_too`

**Cost.** None.
