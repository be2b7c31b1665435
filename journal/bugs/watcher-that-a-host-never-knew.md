# A new watcher evicted the worker of a host that had never been told of it

Severity: broken promise. Status: fixed.

**How it showed.** etcd went away during an election, and the winner froze. A watcher that it had appointed evicted a running worker.

**Found by.** `make simulate`, with seeds 57517, 80344 and 89272.

**Cause.** A host answers only the watchers that it knows. A new watcher waited 0.6 deadlines for that, but a host that has not found the coordinator never learns of it.

**Fix.** A watcher's roll call counts only against workers that were seen after its appointment. That replaces the wait.

**Test.** `tests/simulation/test_authority.py::test_a_watcher_spares_a_host_that_was_never_told_of_it`

**Cost.** A silence that began earlier is left to the older watchers, the notices and the coordinator.
