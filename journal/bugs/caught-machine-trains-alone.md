# A machine that was caught trains alone, after a restart or while the store is away

Severity: wrong answer. Status: fixed.

**How it showed.** A machine was barred for wrong updates. Its host was restarted, the others were lost, and it finished with wrong bits.
So did a worker that was frozen while its neighbour was caught, and then took over while the store was away.

**Found by.** An independent reader.

**Cause.** Only the bars of hosts and workers demanded a replica, and a restart changes their names. A mismatch that was read late was ignored, since the run had got past its step.

**Fix.** A machine's bar covers all its hosts. Steps that a caught machine computed alone before the ledger was read [are put in doubt](../evidence.md#the-ledger), and no checkpoint takes them.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_barred_host_does_not_train_alone_once_it_is_restarted`, `tests/simulation/test_ties.py::test_steps_that_a_caught_machine_computed_alone_while_the_store_was_away_are_never_saved`

**Cost.** A mended machine needs another beside it for 100 steps, or a resume with `--from-save`.
