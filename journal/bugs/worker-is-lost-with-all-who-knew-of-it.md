# A worker that is lost with every host that knew of it gets no event

Severity: broken promise. Status: open.

**How it showed.** After all hosts have died and others have resumed the run, the history has no `evicted` event for the old workers. Its `layout` events show who is gone.

**Found by.** Its author.

**Cause.** A new coordinator learns of earlier workers only from hosts and workers.

**Fix.** None was tried. The event cannot be within the deadline, since no process is left then. A late one could be taken from the history's last layout, but the history does not say which workers had left on purpose.

**Test.** `tests/simulation/test_known_issues.py::test_a_worker_is_reported_although_all_hosts_that_knew_of_it_are_lost_with_it` is expected to fail.
