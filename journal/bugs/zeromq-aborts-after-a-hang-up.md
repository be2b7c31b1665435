# ZeroMQ could abort a worker that had closed a connection in mid-message

Severity: crash or hang. Status: fixed.

**How it showed.** Only in a test, which forces it with long headers: `Resource temporarily unavailable (src/session_base.cpp:233)`, in ZeroMQ 4.3.5. The worker was evicted and restarted like any that crashes.

**Found by.** It was known before the reviews of `fae5830`.

**Cause.** A message was a header and a frame. If the linger of a closed connection ends when ZeroMQ has taken only the header, and the connection breaks before our next call on that socket, ZeroMQ
asserts that it can take the frame too.

**Fix.** Between hosts they are two messages, so ZeroMQ is never within one. The receiver has a ROUTER socket, which gives each connection a new id, and pairs them by that. If a connection breaks between the two,
the frame is dropped as junk, and the pieces' numbers show the loss.

Joining header and frame would copy all that is queued. With an endless linger, ZeroMQ would dial a dead peer for ever. Pairing by file descriptor is unsafe, since a reconnection reuses it.

**Test.** `tests/comm/test_connections.py::test_a_peer_may_die_just_after_a_header_outlasted_the_linger` and `tests/comm/test_connections.py::test_a_frame_belongs_only_to_the_header_before_it_on_its_own_connection`.

**Cost.** The protocol's number is 3. Each piece between hosts takes a few more calls to ZeroMQ.
