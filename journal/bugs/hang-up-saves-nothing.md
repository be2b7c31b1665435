# SIGHUP ended a host with no checkpoint

Severity: lost work. Status: fixed.

**How it showed.** A closed terminal or a dropped SSH connection killed the agent and its workers at once.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP is a stop, with exit status 129, unless the host was started with it ignored, as by `nohup`. Workers and the coordinator ignore it.

**Test.** `tests/agent/test_stopping.py::test_a_hang_up_is_a_stop_except_under_nohup`

**Cost.** None.
