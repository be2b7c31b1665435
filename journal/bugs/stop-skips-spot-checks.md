# A stop saved and exited without waiting for the spot checks

Severity: wrong answer. Status: fixed.

**How it showed.** SIGTERM came while the checks of wrong steps were open. The run saved them and exited 143, and the resume exited 0 with wrong weights.

**Cause.** Only the run's last step waited for answers.

**Fix.** After its workers have left, a host waits for its checkers, and exits 1 if a check fails. If `--stop-timeout` runs out first, it warns.

**Test.** `tests/agent/test_findings.py::test_a_stop_waits_for_the_last_checks`

**Cost.** A stop takes as long as the open checks, usually under a second.
