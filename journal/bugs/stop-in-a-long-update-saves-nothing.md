# A stop saves nothing if one optimizer update outlasts --stop-timeout

Severity: lost work. Status: open.

**How it showed.** An update took an hour, within `--call-timeout`, when SIGTERM came. The host warned and exited after `--stop-timeout`, with no checkpoint.

**Cause.** An update changes the state in place, on all replicas at once. Until it ends, nobody holds a whole step.

**Fix.** None. It would take a second copy of the state before every update. The steps since the last checkpoint are computed again, with the same bits. Set `--stop-timeout` above the longest update plus the time for a checkpoint.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_an_update_outlasts_the_stop_timeout` is expected to fail.

**Cost.** None.
