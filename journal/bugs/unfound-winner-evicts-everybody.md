# A winner that nobody had found reported all workers as evicted

Severity: broken promise. Status: fixed.

**How it showed.** The hosts trained on under another coordinator. The winner had etcd for a second, and then lost it.

**Found by.** `make simulate`, with seeds 21610 and 26634.

**Cause.** After 0.7 s in etcd it assumed that every healthy host must have found it. But a host that hears a coordinator looks for no other.

**Fix.** It assumes that only once a worker of the run has come.

**Test.** `tests/simulation/test_failovers.py::test_a_winner_that_nobody_has_found_reports_nobody_without_etcd`
