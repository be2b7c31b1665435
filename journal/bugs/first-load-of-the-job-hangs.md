# A host waits for ever if its first load of the job hangs

Severity: crash or hang. Status: open.

**How it showed.** If the job file, an import or `job()` never returns as a host starts, that host prints nothing and never joins. The other hosts are not held up.

**Cause.** Later loads are limited by what the first one took. The first has nothing to go by.

**Fix.** None. A sound `job()` may download or tokenise for hours, or wait that long for another host that does, so any limit would refuse jobs that train today.

**Test.** `tests/worker/test_stall_timer.py::test_a_hosts_first_load_of_the_job_has_a_time_limit` is expected to fail.

**Cost.** Restart a host that prints no `started` event in the time that your job needs.
