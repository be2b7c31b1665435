# A quiesce while full workers traded layers sent the run back to its checkpoint, though no worker had died

Severity: lost work. Status: fixed.

**How it showed.** One of four full workers left, and the coordinator was killed while the others loaded. The run said `restored`.

**Cause.** A sender freed a layer state once it was queued for sending, and a quiesce drops all messages. The coordinator also counted a loading worker's
copies, which it might have freed, when it decided to go on without a silent one.

**Fix.** A sender frees a layer state only when all its receivers have loaded it and checked its hash. A receiver that has no room waits for that. In a ring of
full workers one has to go first, and holds one layer state more than its old or its new place has. The coordinator does not count copies that may have been
freed.

**Test.** `tests/worker/test_hand_over.py::test_a_quiesce_loses_nothing_that_full_workers_are_trading`, the tests after it, and
`tests/worker/test_full_workers.py::test_the_coordinator_may_die_while_full_workers_trade_layers`

**Cost.** Full workers wait for each other. During such a move, a silent receiver is waited for until its eviction.
