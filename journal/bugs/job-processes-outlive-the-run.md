# Processes that a job started outlived the run

Severity: broken promise. Status: fixed.

**How it showed.** A data set started a process pool on first use. Twenty processes were left after exit 0, and held standard error open.

**Cause.** The preflight's processes and the workers end without Python's clean-up, and nothing ended their children.

**Fix.** The agent adopts these orphans. It kills the forks among them before its first worker and before each restart, and all of them when it exits. `reference` and `replay` do so when they exit.

**Test.** `tests/agent/test_job_processes.py::test_no_process_of_the_job_is_left`

**Cost.** One look through the machine's processes for each restart of a worker. A host that is killed with SIGKILL still leaves them, unless its process group or cgroup is killed.
