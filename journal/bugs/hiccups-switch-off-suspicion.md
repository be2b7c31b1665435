# One worker's hiccups make the run wait for any frozen worker until its eviction

Severity: broken promise. Status: fixed.

**How it showed.** After a dozen false suspicions in twelve deadlines, a frozen worker is no longer suspected before it is evicted.

**Cause.** False alarms are counted over all workers, and every three double the patience.

**Fix.** The false alarms of the shakiest host count only for that host, and those of its shakiest worker only for that worker. Alarms on many hosts still make the coordinator patient with all.

**Test.** `tests/coordinator/test_blame.py::test_a_frozen_worker_is_suspected_before_its_eviction_although_another_has_had_hiccups`

**Cost.** None.
