# An isolated host that wins a second time reports the healthy workers

Severity: broken promise. Status: open.

**How it showed.** The coordinator's host was cut off from all other hosts, but not from etcd, and made way. Its successor's host was cut off 0.7 s after its election. The isolated host won again, reported three healthy workers as evicted, and stayed for 5 s.

**Found by.** The simulation, with seed 46000000971.

**Cause.** A winner whose host has the fresh roster of an outnumbered coordinator [does not make way again](../deadline.md#a-coordinator-suspects-itself), or two small sides would depose each other for ever. It cannot tell whether the coordinator in between made way too, or failed.

**Fix.** None was attempted. Left to try: a claim that says whether its coordinator is outnumbered. A doubted coordinator that makes way writes no claim, so that needs a second rule against endless elections.
The seed would probably still fail, by [the late eviction after a second failover](election-outlasts-the-rest-of-a-deadline.md).

**Test.** `tests/simulation/test_known_issues.py::test_an_isolated_host_that_wins_again_reports_no_healthy_worker` is expected to fail.

**Cost.** Needless `evicted` events, on that host and in the history, and a pause of about a deadline. `make simulate` fails at that seed.
