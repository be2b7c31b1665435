# On busy hosts, a dead worker's last sighting moved forward, and its eviction was late

Severity: broken promise. Status: fixed.

**How it showed.** After a failover among 1,000 workers on one busy machine, the lost host's workers were evicted after 5.3 to 5.5 s, as "silent for 4.6 s".

**Found by.** `make storm-scale`.

**Cause.** The coordinator and the agents dated a copy of their sightings by a reading of the clock from before the message that it answered. Merges added those errors up.

**Fix.** The reading now follows the message. [faults-at-size.md](../faults-at-size.md#sightings-that-grew-younger) has the details.

**Test.** `tests/coordinator/test_late_readings.py`.
