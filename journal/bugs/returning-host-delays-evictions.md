# A host that came back from a cut delayed the evictions of others

Severity: broken promise. Status: fixed.

**How it showed.** One host's cut healed just as three others were lost. The coordinator warned that it lacked etcd, which no fault had touched, and reported an eviction after 2.5 deadlines.

**Found by.** `make storm`, with seed 1. Its logs do not record doubts, but the cause below explains their times, and gives a late eviction in the simulation.

**Cause.** The returning host reached etcd while its connection to the coordinator was still backing off. It doubted the claim with the rank of all the workers that the coordinator missed.
The coordinator made way, and withheld its events until that doubt lapsed, long after the host had rejoined.

**Fix.** For 3 s after etcd is back, a host that can connect to the coordinator's port doubts with the lowest rank. A live coordinator clears such a doubt, and a frozen one is replaced as before.

**Cost.** In those 3 s, each look at etcd may wait 0.2 s for the port.

**Test.** `tests/simulation/relayed/test_returning_hosts.py`
