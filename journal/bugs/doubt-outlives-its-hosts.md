# Evictions are late if most hosts die just after the coordinator has made way for them

Severity: broken promise. Status: open.

**How it showed.** The coordinator was cut off, and the other hosts doubted it and then died. It never reported them.

**Found by.** `make simulate`, with seed 36318.

**Cause.** A coordinator lets a larger side's doubt stand, so that they can elect another, and reports nobody meanwhile.

**Fix.** In part. It clears a doubt after two deadlines, so the events come within three. A shorter wait might break up a large run's election.

**Test.** `tests/simulation/test_watchers.py::test_a_coordinator_does_not_make_way_for_ever_for_hosts_that_have_died` passes. `tests/simulation/test_known_issues.py::test_hosts_are_evicted_in_time_although_the_coordinator_had_made_way_for_them` is expected to fail.
