# A wrong update is kept if everyone who saw the replicas' hashes differ dies before the store has that

Severity: wrong answer. Status: fixed.

**How it showed.** One of two replicas makes a wrong update and misses the command to drop it. The coordinator and the other replica die while the store is away. The run finishes with wrong bits.

**Found by.** Not recorded.

**Cause.** A state was trusted unless somebody remembered an objection to it. Two earlier fixes only made that memory last longer.

**Fix.** [An update counts only with its evidence](../evidence.md). A worker's state is unconfirmed until the worker hears that the replicas' hashes match. If no other party shows the same hashes, and the history does not have them,
the state is dropped and the run restores. Between machines that holds under a live coordinator too.

**Test.** `tests/simulation/test_ties.py::test_so_it_does_if_only_the_dead_coordinator_lacked_the_store`, `tests/simulation/test_ties.py::test_a_wrong_update_is_not_kept_although_its_witness_freezes_with_the_coordinator`,
`tests/simulation/test_ties.py::test_an_update_whose_witness_dies_is_computed_again_and_nobody_is_blamed`, `tests/simulation/test_ties.py::test_a_witness_that_is_only_late_is_waited_for`.

**Cost.** A restore, if a stage is on two machines and one of them is lost during an update. One small message a step for each worker in a group of two or three parties.
