# Processes that a job started outlived the run

Severity: broken promise. Status: fixed.

**How it showed.** A data set started a process pool on first use. Twenty processes were left after exit 0, and held standard error open.

**Cause.** The preflight's processes and the workers end without Python's clean-up, and nothing ended their children.

**Fix.** The agent adopts these orphans. It kills the forks among them before its first worker and before each restart, and all of them when it exits. `reference` and `replay` do so when they exit.
If the agent gets SIGKILL, its fork server outlives it for a moment, and kills every process that has inherited its mark.

**Test.** `tests/agent/test_job_processes.py`

**Cost.** One look through the machine's processes for each restart of a worker.
