# A new layout's handshakes hold up a worker's heartbeats

Severity: broken promise. Status: fixed.

**How it showed.** With 32 workers for each core, five healthy ones of 1,000 were evicted during two repairs, as silent, out of touch or deaf.

**Found by.** `make storm-scale`.

**Cause.** The training thread held the transport's lock over all of a layout's dials, and the thread of the handshakes took it again as soon as it had released it. With 3% of a core, that lasted for seconds.
The network thread needed the lock four times for each report, and three of those came after it had read the coordinator's messages. So a report was old when it was sent.

**Fix.** Dials and handshakes give way while the network thread has work (`Transport.right_of_way`), and a report follows at once on the reading. [The journal](../control-plane.md) has the gaps before and after.

**Test.** `test_no_dial_gets_ahead_of_a_heartbeat` in `tests/coordinator/test_large_runs.py`.
