# With a short deadline or with relays, an eviction is late if the coordinator freezes just before it

Severity: broken promise. Status: open.

**How it showed.** With relays, a coordinator that freezes 0.75 deadlines into a worker's silence delays the eviction by a whole election. So it does in any run with a deadline under 5 s.

**Cause.** Only a coordinator can evict, a fifth of the deadline is left, and an election takes 0.8 s at best.

**Fix.** Hosts now hurry the election, which is enough for a run without relays at the default deadline. [Hosts cannot report by themselves](../deadline.md#what-is-left). A standby coordinator that is already connected to the hosts would halve the time.

**Test.** `tests/simulation/test_known_issues.py::test_an_eviction_is_in_time_with_relays_although_the_coordinator_freezes_just_before_it` is expected to fail.

**Cost.** Only the event is late, unless the worker has no replica.
