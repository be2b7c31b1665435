# A job that mapped one of its functions over spawned processes hung every command

Severity: crash or hang. Status: fixed.

**How it showed.** The pool's process died of ModuleNotFoundError, and the pool waited for ever.

**Cause.** The job file is loaded as the module `unbroken_job`, which no other process could import.

**Fix.** A module of that name is on `sys.path`, and loads the file that an environment variable names. The name itself stays, since a job's pickles may have it.

**Test.** `tests/agent/test_job_processes.py::test_a_job_may_spawn_a_pool_for_its_own_functions`

**Cost.** None.
