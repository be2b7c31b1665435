# A cluster that was stopped while etcd was away saved nothing

Severity: lost work. Status: fixed.

**How it showed.** The coordinator's host got SIGTERM a second before the others, and every unsaved step was lost with no message.

**Cause.** Only the coordinator of `run` stayed for a checkpoint.

**Fix.** So does any coordinator whose last request to etcd failed. A host warns if it leaves unsaved steps in a run that cannot go on. If the coordinator has died and etcd is away too, there is only that warning.

**Test.** `tests/agent/test_stopping.py::test_a_coordinator_that_cannot_be_replaced_checkpoints_before_it_leaves`

**Cost.** Such a host leaves only after a checkpoint.
