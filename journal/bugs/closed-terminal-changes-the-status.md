# A host whose terminal had closed exited as if its job had failed

Severity: crash or hang. Status: fixed.

**How it showed.** After a dropped SSH connection, `run` saved and stopped, but exited 1 and not 129.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only two of the three displays ignored errors in writing. The progress bar did not, and neither did a command's last message.

**Fix.** The events and the standard error of a command go through one kind of stream, which drops what it cannot write (`cli/streams.py`).

**Cost.** None.

**Test.** `tests/cli/test_display.py::test_a_terminal_that_closes_changes_no_exit_status`
