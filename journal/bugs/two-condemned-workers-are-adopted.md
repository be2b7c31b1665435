# A state that was reported as corrupt is adopted after a failover, if two workers of the faulty host hold it

Severity: wrong answer. Status: fixed.

**How it showed.** A host's two workers tie with the coordinator's host, and miss the command to drop their state. The coordinator's host dies while the store is away. The run finishes with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** The successor took a state with two holders as confirmed.

**Fix.** It counts [parties](hiccup-lets-one-host-keep-its-wrong-update.md), and `Agreed` goes to groups of two or three parties.

**Test.** `tests/simulation/test_parties.py::test_a_condemned_state_is_not_adopted_because_two_workers_of_one_machine_hold_it`, `tests/simulation/test_parties.py::test_a_large_group_on_two_machines_hears_that_its_update_was_confirmed`.

**Cost.** One more small message a step for each worker of a large group on two or three machines. If a failover during an update leaves one party while the store is away, the run waits for the store and restores.
