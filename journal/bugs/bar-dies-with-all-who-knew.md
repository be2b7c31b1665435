# A barred host trains alone if all who knew of its bar are gone

Severity: wrong answer. Status: fixed.

**How it showed.** A host is barred for wrong updates while it is cut off. Its worker dies with all the other hosts, and is restarted. It takes over, and trains alone with wrong bits.

**Found by.** Its author, while fixing [a like bug](restarted-worker-misses-its-bar.md).

**Cause.** Bars were kept only by the coordinator, the workers and the hosts' rosters.

**Fix.** [Mismatches and bars are in the ledger](../evidence.md) before training goes on, and a new coordinator reads them before it trusts a restarted or disputed worker with a stage.
That replaces the bars in the roster, and the message that told a barred worker of its bar.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_barred_host_that_no_coordinator_has_reached_since_does_not_train_alone`, `tests/simulation/test_ties.py::test_after_a_mismatch_no_step_is_computed_until_the_ledger_has_it`,
`tests/simulation/test_ties.py::test_a_newcomer_gets_no_stage_to_itself_from_a_coordinator_that_has_yet_to_read_the_ledger`, `tests/coordinator/test_rendezvous.py::test_the_ledger_hands_a_bar_on_unless_the_run_has_gone_back_since`.

**Cost.** After a mismatch, training waits for the store. A barred host that is left alone stays paused until others join, or until it is restarted. Remove a host that a warning names for wrong results.
