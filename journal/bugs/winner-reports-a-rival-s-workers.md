# A winner reported the workers that still followed a coordinator without etcd

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator lost etcd and one host. That host elected another, which reported the other hosts' workers as evicted while they trained on with the first.

**Found by.** The simulation, once it looked for false evictions in every run (seeds 64 and 353).

**Cause.** A host that hears its coordinator never looked in etcd. The winner had etcd, so it trusted itself, and to it those hosts looked dead.

**Fix.** A coordinator says in its roster that it lacks etcd, and its hosts then watch etcd in its place (`_watch_for_a_rival` in `agent/following/coordinator_client.py`). They go over to a later coordinator if its port accepts a connection.
If not, they doubt its claim. A winner that misses most workers lets the doubt stand, and they replace it. [A newcomer that nobody can reach](unreachable-newcomer-keeps-the-leadership.md) misses nobody and clears the doubt, so they stay where they are.
A winner still reports the workers of a host that is cut off from etcd, or from the winner's larger side. A fault has touched those.

**Test.** `tests/simulation/test_failovers.py::test_a_winner_reports_no_worker_that_still_follows_a_coordinator_without_etcd`, and `tests/agent/test_rival_watch.py` with real processes. The simulation no longer excuses this case.

**Cost.** One more field in the roster. Hosts poll etcd while their coordinator lacks it. The first coordinator used to train on, and now resigns when a worker leaves it. Hosts without etcd cannot find the winner, so the run goes on without them, or pauses or goes back to a checkpoint if it needs them.
