# deploy/slurm.sh never restarted a task that got SIGTERM, or that found etcd away

Severity: crash or hang. Status: fixed.

**How it showed.** With no spare node, the run stayed paused and held its allocation.

**Found by.** An independent tester of the network and of deploy/.

**Cause.** The script took one task's status 143 for a stop of all, and its status 2 for bad input.

**Fix.** Both end every task within `--stop-timeout`. So a task is restarted if any other is still running by then, or after 15 s if the status shows a live run that no worker is leaving. The script also restarts its etcd. A first version could not read a limit such as `90s`, which an independent tester found.

**Cost.** Such a task is away for 15 s, or for `--stop-timeout` if the store is away too.

**Test.** `tests/test_deploy.py::test_slurm_restarts_a_task_that_ends_alone`, with stand-ins for Slurm's commands.
