# A host of another version is not refused

Severity: crash or hang. Status: open.

**How it showed.** In a run that fae5830 began, a host of fae5830 beside one of today printed `started`, and then nothing, whichever of them came second. The first trained on. Between fae5830 and 31758e7, the older worker crashed the newer.

**Cause.** Nothing compares the versions of the messages. The heartbeat has been renamed since fae5830, and a message that does not decode is dropped.

**Fix.** None was attempted. The coordinator's claim could name a version of the protocol.

**Test.** `tests/coordinator/test_known_issues.py::test_a_host_that_cannot_take_part_is_told_so_even_if_it_has_another_version` is expected to fail.

**Cost.** Stop all hosts before you upgrade any.
