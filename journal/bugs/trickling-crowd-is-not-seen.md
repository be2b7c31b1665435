# Hosts that started one after another all connected to the coordinator

Severity: overload. Status: fixed.

**How it showed.** A coordinator of 36 hosts had 83 sockets, where 45 are usual.

**Found by.** `test_a_crowd_of_real_hosts_starts_under_a_capped_coordinator`, on a busy machine, where `chaos` takes seconds to fork its hosts. The run's logs were not kept. The simulation shows the same with two waves of hosts: 93 connections.

**Cause.** The coordinator took the number of hosts that were starting just then for the run's size. A host leaves that count once it has arrived, so a steady stream never looked like a crowd. After the first layout it did not count at all, so any number of hosts could come to a small run at once.

**Fix.** The size is the starting hosts and those that have left the count, which each says in its heartbeat. Relays are appointed for that size in a run of any size, and the coordinator goes on counting once a second.

**Cost.** One request to etcd a second.

**Test.** `tests/simulation/relayed/test_crowds.py::test_hosts_that_start_one_after_another_are_a_crowd_too`
