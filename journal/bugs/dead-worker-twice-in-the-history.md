# A death is in the history twice if an outdated coordinator reports it first

Severity: broken promise. Status: open.

**How it showed.** A host was cut off during a failover. It came back while the others were frozen, won, and reported a dead worker. The others then reported it again, under a newer key.

**Found by.** An independent tester of [the fix for the other order](dead-worker-is-reported-again.md).

**Cause.** A later report with a newer key counts as a new eviction, since the worker may have been back.

**Fix.** None. Left to try: giving every worker that was back a mark in the history, so that any other second report is a repeat.

**Test.** `tests/agent/test_event_feed.py::test_a_death_is_shown_once_although_the_outdated_coordinator_reported_it_first` is expected to fail.

**Cost.** One more `evicted` event.
