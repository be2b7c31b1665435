# After the loss of half of the hosts, a host evicted healthy workers

Severity: broken promise. Status: fixed.

**How it showed.** Three of six hosts died, the coordinator's among them, just as the other three thawed. Two workers were then evicted as silent while they trained. They were back after 0.55 s.

**Found by.** An independent audit, with seed 6112 on a directory.

**Cause.** All watchers and relays were dead. The two hosts were still assigned to those relays, and so posted no notices. When the relays were given up, the third host counted all of that time as their workers' silence, although its own coordinator saw them.
A host that only lacked etcd lost its worker in the same way.

**Fix.** Notices evict only if there is no coordinator, or if the host has that coordinator's current sightings, for which it now asks. And time with relays does not count as silence.
To let only watchers evict beside a coordinator would have made evictions late when all of them are lost.

**Test.** `tests/simulation/test_notices.py::test_workers_that_train_stay_when_the_last_relays_are_given_up`, `tests/simulation/test_notices.py::test_a_worker_that_the_coordinator_sees_stays_although_its_host_cannot_post`
