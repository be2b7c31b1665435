# A host that became a relay and a watcher took ten more file descriptors

Severity: broken promise. Status: fixed.

**How it showed.** The storm allows a process to grow by eight.

**Found by.** `make storm`, with seeds 1003 and 1005.

**Cause.** By our count it was no leak. Each connection to a watcher took four descriptors, two of them for a monitor that only served to greet the watcher after a reconnection.

**Fix.** ZeroMQ sends that greeting itself, so a connection takes two.

**Test.** `tests/comm/test_connections.py::test_a_standby_connection_makes_itself_known_after_each_handshake`
