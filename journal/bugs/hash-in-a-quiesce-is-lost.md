# A hash that is reported in a quiesce is lost with its worker, and the wrong update is kept

Severity: wrong answer. Status: fixed.

**How it showed.** The sound one of two hosts is preempted. It makes its last update, reports its hash, and is killed while the faulty one is still in that update. The run finishes with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** [The earlier fix](reported-hash-is-lost-with-its-worker.md) kept only the hashes that answered a `Work`. Before a change of layout, the decision travels in a `Quiesce`.

**Fix.** During a quiesce, the round keeps each member's latest hashes of a step that is not yet agreed, unless that member has been told to drop its state.

**Test.** `tests/simulation/test_parties.py::test_a_hash_that_is_reported_in_a_quiesce_counts_although_its_worker_dies`.

**Cost.** If the lost worker was the faulty one of two, that is now a tie here too, and the run pauses until another host joins.
