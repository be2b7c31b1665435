# A wrong update is kept if everyone who saw the replicas' hashes differ dies before the store has that

Severity: wrong answer. Status: open.

**How it showed.** One of two replicas makes a wrong update and misses the command to drop it. The coordinator and the other replica die while the store is away. The run finishes with wrong bits.

**Cause.** The survivor and the store are exactly as after a sound update whose coordinator died with the other replica.

**Fix.** None that keeps failover. A worker learns that a step was agreed only with the next decision, so its newest state is nearly always unconfirmed. Distrusting it would send a run with two replicas back to its checkpoint
whenever the coordinator's host is lost, and stop it if the store is away. Like a stage's only worker, such a survivor [has no witness](sampling-misses-rare-faults.md). Three replicas leave one.

**Test.** `tests/simulation/test_ties.py::test_a_tie_counts_although_all_who_knew_of_it_died_with_the_store_away`, expected to fail.

**Cost.** None.
