# A stop saved nothing if one forward or backward pass outlasted --stop-timeout

Severity: lost work. Status: fixed.

**How it showed.** A layer's call took an hour, within `--call-timeout`, when SIGTERM came. The host warned and exited after `--stop-timeout`, with no checkpoint.

**Cause.** A worker abandons a step only between passes, and the same thread copied its state for a checkpoint.

**Fix.** A pass changes no state, so after a fifth of `--stop-timeout` another thread answers the quiesce and copies the state. The pass is not interrupted. The coordinator saves without a layout, and as always commits only shards that have the agreed hashes, so a half-changed buffer cannot get in.

An independent audit found that the copy could change the pass's bits. It calls `get_extra_state`, which seeds the generators that all threads share, so the pass went on with other random numbers. The next coordinator's repair kept that pass: the step was wrong, or a spot check put the run in doubt. Now a pass beside which the user's code has been called does not count (`tests/agent/test_stopping.py::test_a_checkpoint_beside_a_pass_does_not_change_that_pass_s_random_numbers`).

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_the_step_outlasts_the_stop_timeout`, and `tests/agent/test_stopping.py::test_a_host_that_leaves_saves_although_another_hosts_pass_lasts_and_that_one_goes_on`.

**Cost.** One idle thread in each worker. [An update that outlasts the timeout](stop-in-a-long-update-saves-nothing.md) needed a fix of its own.
