# A wrong update is kept if everyone who saw the replicas' hashes differ dies before the store has that

Severity: wrong answer. Status: open.

Fixed for an outage of the store that lasts longer than a deadline and 2 s, before or after the failover. The status is that of the rest.

**How it showed.** One of two replicas makes a wrong update and misses the command to drop it. The coordinator and the other replica die while the store is away. The run finishes with wrong bits.

**Found by.** Not recorded.

**Cause.** A worker learned that a step was agreed only with the next decision, so its newest state was nearly always unconfirmed, and a successor had to trust it.

**Fix.** The coordinator now tells the workers of groups of two or three at once that their hashes match (`Agreed`). A successor trains on from a confirmed state without the store.
For an unconfirmed one that no other worker holds, it reads the history. If the store answers nothing for a deadline and 2 s, or the history lacks steps that are that old, a tie may have gone unrecorded.
The state is then dropped, and the run restores. This replaces the earlier mechanism, which trained on and stopped the run if the history showed a tie later.
The limit was at first on reading the whole history. That takes a request for each coordinator that the run has had, so a long run on a working store restored for nothing.

**What remains.** The store is back in time for the successor, and was not away for long before. The survivor and the store are then exactly as after a sound update during which the
coordinator's host was lost. To distrust that state would break the promise that a run restores only if it has lost the last holder of a layer. Nor would it make two replicas safe: if the other replica dies a moment earlier,
before it reports its hash, nobody ever sees the tie. Applying the update on one replica after the other only moves that moment, and to recompute it takes a second copy of all state.
Like a stage's only worker, such a survivor [has no witness](sampling-misses-rare-faults.md). Replicas on three machines leave one.
It is the same if the coordinator's host, with the other replica, is only frozen or cut off until it is replaced: the successor goes on without it, as it does between two updates.

**Left to try.** This weighs one promise against another, and does not rule out a fix. A successor could drop every unconfirmed state that only one party holds. That costs a restore, and undoes a mistake that does not repeat.

**Test.** `tests/simulation/test_ties.py::test_a_tie_counts_although_all_who_knew_of_it_died_with_the_store_away`,
`tests/simulation/test_ties.py::test_a_history_that_takes_long_to_read_is_waited_for`, and
`tests/simulation/test_ties.py::test_so_it_does_if_only_the_dead_coordinator_lacked_the_store`, whose case with no outage is expected to fail.
So is `tests/simulation/test_ties.py::test_a_wrong_update_is_not_kept_although_its_witness_freezes_with_the_coordinator`.

**Cost.** One more small message a step for each worker in a group of two or three. If the coordinator and all replicas but one die during an update while the store is away,
the survivor is reported `evicted`, and the run waits for the store and restores. In a larger group, that holds at any point of a step.
