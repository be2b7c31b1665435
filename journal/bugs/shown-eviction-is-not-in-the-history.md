# An eviction that hosts have shown is missing from the history if the coordinator dies next

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator was killed just after an `evicted` event, and the finished run's history had none.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** Hosts get an event before the store does. The roster that comes with it lacks the worker, so no successor reports it [again](dead-worker-reported-twice.md).

**Fix.** The roster carries the events that the store has not confirmed, and the successor [writes them again](../deadline.md#once). Readers drop the copy if both were written.

**Test.** `tests/simulation/test_failovers.py::test_an_eviction_that_hosts_have_shown_is_in_the_history_although_the_coordinator_dies_next`

**Cost.** One more roster for each eviction. While the store is away, the roster holds the last 1,000 events.
