# ZeroMQ can abort a worker that has closed a connection in mid-message

Severity: crash or hang. Status: open.

**How it showed.** Only in a test, which forces it with long headers: `Resource temporarily unavailable (src/session_base.cpp:233)`, in ZeroMQ 4.3.5. The worker is evicted and restarted like any that crashes.

**Cause.** A message is a header and a frame. If the linger of a closed connection ends when ZeroMQ has taken only the header, and the connection breaks before our next call on that socket, ZeroMQ
asserts that it can take the frame too. So the connection must still be sending two deadlines after it was closed, be stuck within a header of about 100 bytes, and break before the next ping.

**Fix.** None. Joining header and frame would copy all that is queued, which `--memory` has no room for. With an endless linger, ZeroMQ would dial a dead peer for ever. What is left is to send
them as two messages, and pair them by connection on a ROUTER socket. That changes how every tensor is received, and a mistake there could change the bits.

An independent audit weighed three more ways, without building them. `ZMQ_IMMEDIATE` ends an endless linger when the connection breaks, but refuses messages until the handshake is over. Closing only a connection
whose queue is empty could no longer cut a slow transfer. Pairing by file descriptor is unsafe, since a reconnection reuses it.

**Test.** `tests/comm/test_connections.py::test_a_peer_may_die_just_after_a_header_outlasted_the_linger` is expected to fail.

**Cost.** One restart of a worker.
