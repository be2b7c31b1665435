# Without etcd, the loss of a second host delayed the eviction of the first

Severity: broken promise. Status: fixed.

**How it showed.** One of four hosts died. Within its deadline another froze, and etcd went away. The death had no event after a deadline.

**Found by.** `make simulate`, with seed 12747.

**Cause.** The coordinator asked the store for a rival only 4 s after it had lost half of its workers, also for a worker that had been missing before.

**Fix.** That wait counts from each worker's own silence.

**Test.** `tests/simulation/test_watchers.py::test_a_death_is_reported_in_time_although_etcd_and_half_of_the_hosts_are_away_by_then`
