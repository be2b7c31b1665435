# After a failover that took the relays, the run had no watchers for over a deadline

Severity: broken promise. Status: fixed.

**How it showed.** Six of twelve hosts were lost within two seconds, the coordinator's among them. Its successor crashed 1.4 deadlines after its election. No watcher evicted that host's worker, and the event came after 3.6 deadlines.

**Found by.** `make storm`, with seed 1005.

**Cause.** A successor kept its predecessor's relays for a deadline, and reviewed them only once a second. Hosts that still count on a relay get no table of sightings, and cannot be watchers. The dead watchers stayed appointed for 1.4 deadlines too.

**Fix.** The inherited relays that no host has offered are replaced as soon as every worker has reported or is evicted. An inherited watcher that was never heard is replaced once its workers are evicted.

**Cost.** A relay or a watcher that comes later than that may have lost its role.

**Test.** `tests/simulation/relayed/test_lost_watchers.py`
