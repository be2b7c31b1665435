# A pause of the coordinator that is too short for a failover can delay an eviction

Severity: broken promise. Status: open.

**How it showed.** A worker froze just after the coordinator was paused for 1.4 s, and was evicted about 5.3 s later at a deadline of 5 s. With a starved coordinator, about one simulated run in a hundred misses the deadline by under 0.1 s, so `make simulate` can fail in its seeds from 46000000000.

**Cause.** The worker's last report is read after the pause, and its silence counts from then. The coordinator's clock also leaves out most of a pause, in case the workers were paused too.

**Fix.** We tried counting up to a quarter of a deadline of the pauses as the silence of a worker that stays silent. That mended one pause. But with a starved coordinator it listed every worker as silent, and so caused later and even false evictions, and we took it out. Reports would need the time at which they were sent.

**Test.** `tests/simulation/test_known_issues.py::test_a_pause_of_the_coordinator_that_is_too_short_for_a_failover_delays_no_eviction` is expected to fail.

**Cost.** Up to a tenth of a deadline.
