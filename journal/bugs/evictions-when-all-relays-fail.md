# If all of a host's relays fail together with something else, an eviction can be late or false

Severity: broken promise. Status: open.

**How it showed.** Each of these seeds has three faults or more within a deadline. All four pass at `bbf2f81a`, where they have other timings, but the rules concerned are the same there.

| seed | cause | fix |
|---|---|---|
| 6000001540 | One relay was frozen and the other starved, in a failover. etcd went away 1.3 s later. The successor took it that every host had found it by then, but a host asks etcd only once its relays have been silent for half a deadline. | With relays, it needs etcd for that much longer before it trusts that. The watchers still evict the dead. |
| 6000002260 | A worker froze behind a relay, and all other hosts were stopped. Its own host won the election, but sent no table, since it keeps only an excerpt. | It sends that if one of its workers has stalled for 0.3 deadlines. |
| 6000000466 | Both relays were lost, and etcd was away while their hosts changed routes. To the coordinator that looked like its own cut, so it withheld a frozen worker's event past the deadline. | None. |
| 6000001978 | One relay had left, and the other ran for 10 ms about every second. Its answers kept a host from going elsewhere, while it dropped the worker's reports as stale. | None. Demoting the failed relay when a host goes direct did not help, since the host had not used this one before. |

**Found by.** `make simulate`.

**Cost.** An event, and for a false one a change of layout. No bit depends on it.

**Test.** `tests/simulation/relayed/test_regressions.py::test_a_successor_that_soon_loses_etcd_spares_the_hosts_behind_frozen_relays` and
`tests/simulation/relayed/test_regressions.py::test_a_host_tells_its_own_coordinator_of_its_frozen_worker` pass.
`tests/simulation/relayed/test_regressions.py::test_evictions_are_right_and_in_time_when_all_relays_fail_together` is expected to fail. It is a script for the late event.
Both open seeds have since got other timings and pass, with no fix. Thirty scripted runs with a starved relay did not show the false event, so that has no test.
