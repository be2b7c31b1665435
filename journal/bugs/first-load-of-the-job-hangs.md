# A host waited in silence if its first load of the job hung

Severity: crash or hang. Status: fixed, unless the load spins.

**How it showed.** If the job file, an import or `job()` never returned as a host started, that host printed nothing and never joined. The other hosts were not held up.

**Found by.** Its author, as what an earlier fix left open.

**Cause.** Later loads are limited by what the first one took. The first has nothing to go by. A sound `job()` may download or tokenise for hours, or wait that long for another host that does, so any limit would refuse jobs that train today.

**Fix.** A load that has neither computed nor written for an hour ends its host with status 1, for its scheduler to restart. The message names `--load-timeout`, for a job that rightly waits so long.
A load that works has no limit, so one that spins is only reported. The host explains its wait on standard error: after 30 s, and then at least every 5 minutes. It names the process, and the lines of code that it was last seen in.
The agent prints that, so a load that holds the GIL is reported too, with the lines from before. The comparison of the data, which loads the job again, is explained likewise. Ctrl-C or SIGTERM ends the host and that process at once.

We tried to begin the load again, with twice the limit, once it had been idle for 5 minutes and had written nothing that the kernel counts (e8a0d08e). An independent tester then hung a sound job:
it held an empty lock file while it waited 330 s for a query, and the next load waited for that lock for ever. A killed load can also leave a half-written cache, or a lock on a server. So that was undone.

**Test.** `tests/worker/test_stall_timer.py::test_a_host_whose_first_load_of_the_job_stays_idle_exits`, which replaces an expected failure that asked for the retry. The explanation has `tests/worker/test_stall_timer.py::test_a_host_says_where_its_first_load_of_the_job_hangs_until_a_signal_ends_it`

**Cost.** A second thread while the job loads. A job that sleeps for over an hour while it loads needs the flag.
