# A job that failed to load only in the workers left the run paused for ever

Severity: crash or hang. Status: fixed.

**How it showed.** `job()` made a folder that already existed. Each worker printed the traceback, and was restarted without end.

**Cause.** A death outside a call was not counted, and the host never saw the error.

**Fix.** A child process hands its last error to its host. If a worker has failed to start five times in a row, and the run has been paused for 12 deadlines, the host stops as on SIGTERM and exits with that error. The other hosts are not affected, and while the run trains the worker is retried as before.

An independent audit found that only a task cleared the count. So a worker that loaded the job at last, while there was no coordinator, still made its host exit. Now one that has loaded the job and stays alive clears it too (`tests/agent/test_loops.py::test_a_worker_that_has_loaded_the_job_has_started_although_no_coordinator_has_a_task_for_it`).

**Test.** `tests/agent/test_loops.py::test_a_job_that_passes_the_preflight_and_then_fails_to_load_ends_the_run`.

**Cost.** If the job's files are away for longer than that, the host has to be started again. `status` then says stopped, since the fault may be that host's alone.
