# A successor evicted the hosts whose relays had frozen with all watchers

Severity: broken promise. Status: fixed.

**How it showed.** Healthy workers were evicted less than half a deadline after the fault, since they "did not report to the new coordinator".

**Found by.** Random scripts in the simulation that strike all watchers, all relays or half of the hosts: 2 of 631.

**Cause.** Only a watcher's table has current times. The successor counted the deadline from another host's, and so waited only for as long as a host without relays needs to find it.

**Fix.** In a run with relays, and without a watcher's recent table, a deadline counts from the loss of the coordinator at the earliest.

**Test.** `tests/simulation/test_notices.py::test_hosts_whose_relays_froze_with_all_watchers_get_the_time_to_find_a_successor`
