# A host that had no time to find the last coordinator gets none to find the next

Severity: broken promise. Status: fixed.

**How it showed.** etcd went away just as a coordinator was elected, so one host never found it. It froze within a second. When etcd was back, its successor evicted that host's healthy workers after 0.14 s.

**Found by.** The simulation, once groups were [mixed](group-on-one-host-shares-a-mistake.md). Its seed, 9000000015, has since come to mean another run.

**Cause.** Their deadline was nearly over, and the workers of one missing host then get only a tenth of a second.

**Fix.** Workers that never reached a coordinator which lasted under 0.4 deadlines get the usual 0.7 s to find the next.

**Test.** `tests/simulation/test_failovers.py::test_a_host_that_had_no_time_to_find_one_coordinator_gets_time_to_find_the_next`.

**Cost.** After two failovers in a row, an eviction can be 0.6 s later.
