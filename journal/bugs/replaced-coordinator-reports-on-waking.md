# A paused coordinator that had been replaced reported an eviction when it woke

Severity: broken promise. Status: fixed.

**How it showed.** A coordinator was paused for 1.5 s just as an eviction fell due. Its successor reported the worker, and so did it when it woke. Both events had one key, so readers showed one.

**Found by.** The simulation, with seeds 48000000672 and 48000000704.

**Cause.** A coordinator asked etcd for a rival only after a pause of half a deadline. Hosts replace it sooner when an eviction is near.

**Fix.** At such times it asks after two of the shortened doubt timeouts, unless etcd is known to be away or the run has over 250 hosts.

**Test.** `tests/simulation/test_failovers.py::test_a_coordinator_that_a_hurried_election_has_replaced_reports_nothing_when_it_wakes`

**Cost.** One request to etcd after such a pause. If etcd has gone away during the pause, the eviction waits for a fiftieth of a deadline, or a little more with several members.
