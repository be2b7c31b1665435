# One worker's hiccups make the run wait for any frozen worker until its eviction

Severity: broken promise. Status: open.

**How it showed.** After a dozen false suspicions in twelve deadlines, a frozen worker is no longer suspected before it is evicted.

**Cause.** False alarms are counted over all workers, and every three double the patience.

**Fix.** None was attempted. They could be counted for each host.

**Test.** `tests/coordinator/test_known_issues.py::test_a_frozen_worker_is_suspected_before_its_eviction_although_another_has_had_hiccups` is expected to fail.

**Cost.** Up to a deadline for each freeze.
