# A hash that shows a wrong update is ignored if its worker is lost before the others report

Severity: wrong answer. Status: fixed.

**How it showed.** The sound replica reports its hash, and dies while the faulty one is still in its update. The run goes on with wrong bits.

**Found by.** An independent tester of the core suspected it, and the simulation showed it.

**Cause.** Only the hashes of the round's remaining members were compared.

**Fix.** The round keeps each hash that was reported after an update, until the hashes have been compared.

**Test.** `tests/simulation/test_parties.py::test_a_hash_counts_although_its_worker_dies_before_the_others_report`.

**Cost.** If the lost worker was the faulty one of two, that is now a tie, and the run pauses until another host joins.
