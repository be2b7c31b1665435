# A new host with other flags won an election, and all other hosts exited without a checkpoint

Severity: crash or hang. Status: fixed.

**How it showed.** A host with another `--deadline`, `--exchange` or `steps` started while the coordinator was dead or frozen, and won. The hosts that held the state were refused, and exited 2.

**Cause.** Flags were compared only with those of whoever coordinated, and a refusal ended a host at once.

**Fix.** The claim and the status name the flags. A starting host that finds others there watches both for 10 s, and exits 2 if either changes, since a killed run's do not. If it wins all the same, the hosts that it refuses compare the size of their run with its own (`agent/following/standing.py`), and the smaller side exits. A host that slept through an orderly stop always exits.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_newcomers.py::test_other_flags_are_refused_between_two_coordinators_and_accepted_once_all_hosts_are_gone`, `tests/agent/test_launch_search.py::test_any_sign_of_life_refuses_other_flags_however_many_workers_they_bring`, and the simulation's seeds from 45,000,000,000.

**Cost.** After a run was killed and not stopped, a `join` with other flags waits 10 s. A host that slept through such a restart can cost one more election. If a run shows no life for 10 s, and newcomers with other flags then have more workers than it had, that counts as a restart.
