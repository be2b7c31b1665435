# A call in which every worker was killed was retried for ever

Severity: crash or hang. Status: fixed.

**How it showed.** One example got its worker SIGKILL, as from a kernel that is out of memory. The run restored and died at the same step without end.

**Found by.** Independent tests of the first version.

**Cause.** SIGKILL and exit status 0 never counted, since they usually come from outside.

**Fix.** A host keeps each such death, with its call and step, until a later step is reported, so neither a restore nor a failover forgets it. The job fails after eight attempts in one call at one step, if those are four fifths of that step's kills. If the kernel's count of its own kills has risen, four attempts anywhere suffice. A host that the run can do without is excused.

**Test.** `tests/agent/test_loops.py::test_a_layer_in_which_every_worker_is_killed_fails_the_job`, `tests/agent/test_loops.py::test_a_storm_of_kills_or_one_bad_host_does_not_fail_the_job` and their neighbours. No test has the kernel itself kill a worker.

**Cost.** It also ended a sound job in some storms, [until an experiment told them apart](storm-in-one-call-fails-the-job.md).
