# A coordinator that has just been cut off reports an eviction, and its successor repeats it

Severity: broken promise. Status: open.

**How it showed.** A worker froze, and the coordinator was cut off 0.7 deadlines later. Both it and its successor reported the worker, so `history` has two events.

**Cause.** The coordinator cannot know at once that it is cut off. Its event reaches no other host, so the successor must report the worker too.

**Fix.** None yet. The coordinator would have to wait until most hosts have acknowledged the event, which adds to every eviction.

**Test.** `tests/simulation/test_known_issues.py::test_an_eviction_is_reported_once_although_the_coordinator_is_cut_off_just_before_it` is expected to fail.

**Cost.** One event too many.
