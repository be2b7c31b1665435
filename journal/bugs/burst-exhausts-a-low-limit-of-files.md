# A burst of connections ends a host whose hard limit of open files is low

Severity: security. Status: fixed.

**How it showed.** With a hard limit of 1,024, a burst of 1,536 idle connections ended a host. With 4,096, a burst of 6,144 did so once.

**Found by.** An independent tester of [the limit on strangers](floods-exhaust-a-host.md).

**Cause.** ZeroMQ's thread accepts up to 2,000 connections before the host's loop can hang up on any.

**Fix.** Strangers keep a quarter of the limit, where they kept half, and the loop hangs up as it reads ZeroMQ's events, where it first read up to 4,096. That leaves room under a limit of 4,096.
Under a lower one, ZeroMQ accepts only one connection each time that the loop allows it (`comm/turnstile.py`). A candidate now also counts the strangers that come during its election.
On real processes, bursts of 1,536 and 6,144 at every port took at most 300 of 1,024 descriptors and 2,135 of 4,096, and nobody was evicted.

ZeroMQ cannot be handed an accepted connection. A proxy in front of it would take three descriptors for each member, just where they are scarce.

**Cost.** Under a limit below 4,096, a member's connection waits until the listener's loop runs. The turnstile needs `/proc/self/fdinfo`, and a ZeroMQ that uses epoll, as all Linux wheels do.

**Test.** `tests/comm/test_floods.py::test_a_member_behind_a_burst_gets_in_and_no_file_is_refused_meanwhile`
