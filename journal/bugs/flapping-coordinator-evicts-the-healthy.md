# A coordinator whose link flaps reports the other hosts' workers as evicted

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host was cut off for a quarter of a deadline at a time, five times. All hosts and the history showed the three other workers as evicted.

**Found by.** An independent tester of recorded clusters.

**Cause.** A host's heartbeats were taken as proof that the coordinator's own network was sound, and so as authority over that host's workers. But TCP backs off for each connection by itself, so heartbeats can get through while reports do not.

**Fix.** A host's word counts only if it says that the worker has stopped. The tester's script then passed, but a quicker flap failed in about one round of ten.
Each of the events that we traced came from the store's answer that there was no rival. The wait for that answer had counted from the worker's silence, although the hosts began their election seconds later.
It now counts from the last sign of life of that side: a report, a heartbeat, or a doubt in etcd.

**Test.** `tests/simulation/test_authority.py::test_the_heartbeats_of_hosts_give_no_authority_over_their_running_workers` and the two tests after it.

**Cost.** If etcd is away, and most workers run but are cut off while their hosts are not, there is a warning in place of their events.
