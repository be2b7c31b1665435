# A dead worker is reported twice if the coordinator dies just after the first report

Severity: broken promise. Status: fixed.

**How it showed.** There are two `evicted` events for one worker, with no layout between them.

**Cause.** The successor inherits a layout with that worker, and does not know of the first event.

**Fix.** Hosts get the event and the [roster](../deadline.md#the-roster) without that worker in one message.

**Test.** `tests/simulation/test_failovers.py::test_a_dead_worker_is_reported_once_although_the_coordinator_dies_next`

**Cost.** If the coordinator dies before it has written the event, the hosts have shown it but the history lacks it.
