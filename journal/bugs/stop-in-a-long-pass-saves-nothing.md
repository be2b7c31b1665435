# A stop saves nothing if one forward or backward pass outlasts --stop-timeout

Severity: lost work. Status: open.

**How it showed.** A layer's call took an hour, within `--call-timeout`, when SIGTERM came. The host warned and exited after `--stop-timeout`, with no checkpoint.

**Cause.** A worker abandons a step only between passes, and the same thread copies its state for a checkpoint.

**Fix.** None. Native code cannot be interrupted, and a copy taken beside a running layer could catch a buffer half changed. The steps since the last checkpoint are computed again, with the same bits. Set `--stop-timeout` above the longest pass plus the time for a checkpoint.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_one_pass_outlasts_the_stop_timeout`, which is expected to fail.

**Cost.** None.
