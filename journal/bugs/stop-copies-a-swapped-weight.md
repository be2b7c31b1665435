# A stop saved nothing during a long pass that changes a weight and puts it back

Severity: lost work. Status: fixed.

**How it showed.** The stop gave up after 8 of its 60 s, two seconds before the pass ended.

**Found by.** An independent tester of the coordinator and the checkpoints.

**Cause.** The emergency checkpoint copied the changed weight, and counted that shard as stored. The commit refused it, and nobody wrote it again.

**Fix.** A worker uploads a shard only if its copy has the agreed bits. Otherwise it ends the step after the present call, and tries again. So a replica with a flipped bit no longer blocks its peers either.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_once_a_long_pass_has_put_a_changed_weight_back`.

**Cost.** One more hash of the stage for each share. If such a pass outlasts `--stop-timeout` on every replica, nobody has the weight, and the warning says so.
