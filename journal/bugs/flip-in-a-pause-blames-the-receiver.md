# A bit flip during a pause also got the workers that were given the state evicted as corrupt

Severity: broken promise. Status: fixed.

**How it showed.** A bit flipped in a worker while the run was paused. The newcomer that copied its state was reported as corrupt too.

**Cause.** A worker hashed its state at the quiesce, but not again before it gave that state away.

**Fix.** It hashes the state again first.

**Test.** `tests/simulation/test_findings.py::test_a_flip_after_the_quiesce_is_not_blamed_on_the_workers_that_are_given_the_state`

**Cost.** One more hash of the state, on each worker that gives some away in a new layout.
