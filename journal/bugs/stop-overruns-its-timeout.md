# A stop took twice --stop-timeout, or never ended if nobody read the output

Severity: crash or hang. Status: fixed.

**How it showed.** SIGTERM while the store was away, or while the pipe of `--json` was full.

**Cause.** Each phase of the stop had its own limit, and the wait for the display had none.

**Fix.** Every wait counts from the signal. Events are written unbuffered, and a thread ends the process 5 s after the timeout.

**Test.** `tests/agent/test_stopping.py::test_the_whole_stop_has_one_stop_timeout`, `tests/agent/test_stopping.py::test_a_stalled_reader_does_not_keep_a_stopped_host`

**Cost.** Events that nobody has read by then are dropped.
