# A coordinator that has just been cut off reports an eviction, and its successor repeats it

Severity: broken promise. Status: fixed.

**How it showed.** A worker froze, and the coordinator was cut off 0.7 deadlines later. Both it and its successor reported the worker, so `history` has two events.

**Found by.** Its author, while fixing the evictions in a failover.

**Cause.** The coordinator cannot know at once that it is cut off. Its event reaches no other host, so the successor must report the worker too.

**Fix.** Both events [have the same key](../deadline.md#once). The hosts' output, `history` and the dashboard show only the first.

**Test.** `tests/simulation/test_failovers.py::test_an_eviction_counts_once_although_the_coordinator_is_cut_off_just_before_it`, `tests/agent/test_event_feed.py::test_an_eviction_that_two_coordinators_have_reported_or_recorded_is_shown_once`

**Cost.** Stored `evicted` events have a `key`. After a failover, the roster has one for each worker that is still awaited.
