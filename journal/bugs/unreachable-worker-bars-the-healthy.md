# One worker that reaches no peer gets each healthy one evicted in its place

Severity: crash or hang. Status: fixed.

**How it showed.** Healthy hosts came one by one, were each laid out beside that worker and evicted, and the run stayed paused.

**Cause.** Between the two ends of a cut, the later name lost.

**Fix.** Cuts are in the record of blame. The end that has been cut off from more hosts loses, which also frees those that were waiting to reach it.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_worker_that_reaches_no_peer_does_not_get_the_healthy_ones_barred`

**Cost.** The first cut can still go against the healthy end.
