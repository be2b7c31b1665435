# A host waited in silence if its first load of the job hung

Severity: crash or hang. Status: fixed.

**How it showed.** If the job file, an import or `job()` never returned as a host started, that host printed nothing and never joined. The other hosts were not held up.

**Found by.** Its author, as what an earlier fix left open.

**Cause.** Later loads are limited by what the first one took. The first has nothing to go by. A sound `job()` may download or tokenise for hours, or wait that long for another host that does, so any limit would refuse jobs that train today.

**Fix.** The host explains the wait on standard error: after 30 s, and then at least every 5 minutes. It names the process, and the lines of code that it was last seen in.
The agent prints that, so a load that holds the GIL is reported too, with the lines from before. The comparison of the data, which loads the job again, is explained likewise. Ctrl-C or SIGTERM ends the host and that process at once.

A load that has been idle for 5 minutes, and for as long as it had run before, is killed and begun again with twice that limit (`agent/first_load.py`). So a passing hang ends by itself, and no job is refused.
A load that computes is left alone. So is one that has written to a disk: a job that tests whether its cache exists would train on a half-written one.

**Test.** `tests/worker/test_stall_timer.py::test_an_idle_first_load_begins_again_unless_it_has_written`, `tests/worker/test_stall_timer.py::test_a_host_says_where_its_first_load_of_the_job_hangs_until_a_signal_ends_it`

**Cost.** A second thread while the job loads. A sound load that only waits takes up to three times as long. Somebody must still stop a host whose load spins, or hangs after a write.
