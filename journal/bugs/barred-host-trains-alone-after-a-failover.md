# A host that was barred for wrong updates trains alone after a failover

Severity: wrong answer. Status: fixed.

**How it showed.** A host's three workers share a mistake, and it is barred. All other hosts then die, the coordinator's too. The barred host takes over, trains alone, and reports wrong steps.

**Found by.** A developer, who tried an untested lead in the simulation.

**Cause.** The record of blame travels in commands, and a barred worker gets none. So it never heard of its own bar.

**Fix.** The coordinator sends the record to the workers that it bars for wrong results (`Barred`). A worker that restarts or reconnects [is told too](restarted-worker-misses-its-bar.md).

**Test.** `tests/simulation/test_bad_hosts.py::test_a_barred_host_does_not_train_alone_although_only_it_is_left_to_know`.

**Cost.** One more kind of message.
