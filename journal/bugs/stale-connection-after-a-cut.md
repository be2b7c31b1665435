# A worker was evicted as cut off a second after its cut had ended

Severity: broken promise. Status: fixed.

**How it showed.** A host was cut off for 2.6 s, at a deadline of 1 s. Its worker came back, and was evicted again 1.07 s after the cut, as cut off from three peers. In an earlier run, a healthy peer was evicted in its place.

**Found by.** `make storm`, with seeds 0 and 1.

**Cause.** Each direction between two workers has its own connection. The peers still had theirs from before the cut, and one that is reconnecting can take over a second. They replaced such connections only at a new layout, and only if they had not just heard the worker, but a learner gets pings and state before that.

**Fix.** A worker also replaces its connection to a long silent peer before it answers a ping, or sends to a learner. It never does so once the connection has carried a message of this generation.

**Test.** `tests/comm/test_connections.py::test_a_long_silent_peer_that_is_not_watched_gets_a_new_connection`. In 24 cuts of real hosts at a deadline of 1 s, four workers were evicted as cut off before, and none now.

**Cost.** One more handshake between workers that meet again.
