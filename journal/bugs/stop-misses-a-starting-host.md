# `unbroken stop` missed a host that was starting, frozen or cut off

Severity: wrong answer. Status: fixed.

**How it showed.** `stop` exited 0. A host that was in its checks then launched the run anew and trained on. A host that had been frozen for 20 s woke, elected itself,
and saved step 204, although `stop` had printed 201.

**Found by.** Independent testers, which are models, in runs with random faults.

**Cause.** An order reached only the hosts that were connected to a coordinator. The ledger said that the run had stopped, but not that a user had ordered that, and nobody asked it.

**Fix.** The ledger gets a `Stop` entry, and [it binds every host that began before it](../what-an-order-owes.md). Once its step is saved, that launch can commit no checkpoint.

**Cost.** A candidate reads the ledger while it lists the history: four small requests beside one. A host that reaches etcd but not the store may still compute steps, and can save none.

**Test.** `tests/cli/test_orders.py::test_a_stop_also_ends_a_host_that_is_still_starting` and `test_a_host_that_was_frozen_during_a_stop_neither_trains_nor_saves`, and `tests/simulation/test_orders.py`.
