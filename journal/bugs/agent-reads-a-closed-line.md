# Healthy hosts crashed when the network returned

Severity: crash or hang. Status: fixed.

**How it showed.** After 15 s without a network, 2 of 499 hosts exited 1 with `ZMQError: Socket operation on non-socket`.

**Found by.** An independent tester, on a cluster.

**Cause.** `AgentConnections.receive` yielded each line's messages before it read the next line. Two tables of relays in a row made its caller close a line and open it anew, and the loop then read the closed socket.

**Fix.** All lines are read before any message is handled. **Cost.** None.

**Test.** `tests/simulation/relayed/test_findings.py::test_a_line_that_is_opened_anew_for_one_message_is_not_read_through_its_old_socket`.
