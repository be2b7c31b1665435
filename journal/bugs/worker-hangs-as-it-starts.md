# A worker that hung while it loaded the job was never replaced

Severity: crash or hang. Status: fixed.

**How it showed.** A restarted worker hung in its first read of an example. The run stayed paused for ever, with no warning.

**Cause.** Nothing timed a worker before its first report.

**Fix.** The host times the start: the preflight's timeout, plus ten times what the load took in the preflight. It then warns, kills the worker, and gives the next one twice as long. A host's very first load, in its preflight, has no limit, since nothing says how long it should take.

**Test.** `tests/worker/test_stall_timer.py::test_a_worker_that_hangs_as_it_loads_the_job_is_replaced`

**Cost.** A start that is far slower than the preflight's is repeated, and uses up one of `--max-restarts`.
