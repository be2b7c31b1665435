# A burst of connections ends a host whose hard limit of open files is low

Severity: security. Status: open.

**How it showed.** With a hard limit of 1,024, a burst of 1,536 idle connections ended a host. With 4,096, a burst of 6,144 did so once.

**Found by.** An independent tester of [the limit on strangers](floods-exhaust-a-host.md).

**Cause.** ZeroMQ's thread accepts up to 2,000 connections before the host's loop can hang up on any.

**Fix.** None yet. Left to try: accept the connections ourselves, and hand only those of members to ZeroMQ.

**Test.** `tests/comm/test_floods.py::test_a_burst_leaves_a_descriptor_however_low_the_limit_is` is expected to fail.
