# An isolated host that wins a second time reports the healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host was cut off from all other hosts, but not from etcd, and made way. Its successor's host was cut off 0.7 s after its election. The isolated host won again, reported three healthy workers as evicted, and stayed for 5 s.

**Found by.** The simulation, with seed 46000000971.

**Cause.** A winner whose host has the fresh roster of an outnumbered coordinator [does not make way again](../deadline.md#a-coordinator-suspects-itself), or two small sides would depose each other for ever. It cannot tell whether the coordinator in between made way too, or failed.

**Fix.** A doubt in etcd says how many workers are on the doubter's side, as [the watchers](../watchers.md) have counted them. A coordinator always makes way for a larger side, and never for a smaller one.

**Test.** `tests/simulation/test_watchers.py::test_an_isolated_host_that_wins_again_reports_no_healthy_worker`
