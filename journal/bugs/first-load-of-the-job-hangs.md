# A host waited in silence if its first load of the job hung

Severity: crash or hang. Status: open.

**How it showed.** If the job file, an import or `job()` never returned as a host started, that host printed nothing and never joined. The other hosts were not held up.

**Found by.** Its author, as what an earlier fix left open.

**Cause.** Later loads are limited by what the first one took. The first has nothing to go by. A sound `job()` may download or tokenise for hours, or wait that long for another host that does, so any limit would refuse jobs that train today.

**Fix.** Only the silence is fixed. The wait has no limit, but the host explains it on standard error: after 30 s, and then at least every 5 minutes. It names the process, and the lines of code that it was last seen in.
The agent prints that, so a load that holds the GIL is reported too, with the lines from before. The comparison of the data, which loads the job again, is explained likewise. Ctrl-C or SIGTERM ends the host and that process at once.

We tried to begin the load again, with twice the limit, once it had been idle for 5 minutes and had written nothing that the kernel counts (e8a0d08e). An independent tester then hung a sound job:
it held an empty lock file while it waited 330 s for a query, and the next load waited for that lock for ever. A killed load can also leave a half-written cache, or a lock on a server. So that was undone.

**Test.** `tests/worker/test_stall_timer.py::test_a_first_load_that_hangs_is_begun_again` is expected to fail. The explanation has `tests/worker/test_stall_timer.py::test_a_host_says_where_its_first_load_of_the_job_hangs_until_a_signal_ends_it`

**Cost.** A second thread while the job loads. Somebody must still stop a host that hangs.
