# A host that missed the run's failure stayed paused for ever, and hid the failure

Severity: crash or hang. Status: fixed.

**How it showed.** A host was cut off, frozen or still starting while the others exited 1. It elected itself, and `status` changed from failed to paused. So did a host that came just after the others had found a damaged checkpoint.

**Cause.** Only a finish could be learnt from the store, and a later coordinator's status replaced the failure.

**Fix.** The failing coordinator writes `failure.json`, which outranks any later status without a later step or checkpoint. A host reads it while it is paused or has no coordinator, and when it starts. A host that was launched after the failure is a restart: it reads any shard that the failure names again, and if that is sound, deletes the file.

**Test.** `tests/agent/test_missed_failure.py::test_hosts_that_were_frozen_or_starting_exit_with_the_failure_and_a_restart_resumes`, and the rest of that file.

**Cost.** One small read each deadline on a paused host. A restart on a host whose clock is behind by just the time since the failure exits 1 once.
