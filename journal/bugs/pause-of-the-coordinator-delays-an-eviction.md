# A pause of the coordinator that was too short for a failover delayed an eviction

Severity: broken promise. Status: fixed.

**How it showed.** A worker froze just after the coordinator was paused for 1.4 s, and was evicted about 5.3 s later at a deadline of 5 s. With a starved coordinator, about one simulated run in a hundred missed the deadline by under 0.2 s.

**Cause.** The worker's last report was read after the pause, and its silence counted from then. A starved coordinator also stayed if hosts had doubted its claim, since it took that for an etcd that was away. And after one pause that kept an eviction back, a second left no time for an election.

**Fix.** A report says how long its worker had heard nothing, which shows how long it lay unread. Up to 0.15 deadlines of that count as silence. The coordinator steps down although it is doubted, and already at the first pause if that kept an eviction back. Counting whole pauses as silence, which we tried first, caused false evictions.

**Test.** `tests/simulation/test_failovers.py::test_a_pause_of_the_coordinator_that_is_too_short_for_a_failover_delays_no_eviction`, `tests/simulation/test_failovers.py::test_a_starved_coordinator_delays_no_eviction`

**Cost.** One failover, if the coordinator is paused just as an eviction falls due.
