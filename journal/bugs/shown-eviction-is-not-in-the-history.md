# An eviction that hosts have shown is missing from the history if the coordinator dies next

Severity: broken promise. Status: open.

**How it showed.** The coordinator was killed just after an `evicted` event, and the finished run's history had none.

**Cause.** Hosts get an event before the store does. The roster that comes with it lacks the worker, so no successor reports it [again](dead-worker-reported-twice.md).

**Fix.** None yet. Events cannot wait for the store, which may be away. Hosts would have to hand unwritten events to the successor.

**Test.** `tests/simulation/test_known_issues.py::test_an_eviction_that_hosts_have_shown_is_in_the_history_although_the_coordinator_dies_next` is expected to fail.

**Cost.** A gap in `history`. No step or checkpoint is affected.
