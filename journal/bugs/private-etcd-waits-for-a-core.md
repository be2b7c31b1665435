# Evictions waited for an etcd that was waiting for a core

Severity: broken promise. Status: fixed.

**How it showed.** After a loss of power, etcd restarted together with nine or ten hosts. The withheld `evicted` events came up to 1.3 s after their limit. Once, etcd still timed out in handshakes 3.5 s after its start.

**Found by.** `make storm`, with seeds 1006 and 1007, at moments when 3 to 19% of the cores' time was idle.

**Cause.** The private etcd needs 0.07 s of a core to start, and usually answers within 0.35 s. But unlike the coordinator, the relays and the heartbeats, it had the priority of the workers and the preflights.

**Fix.** It has the heartbeats' priority, where the user may raise one, and a session of its own, since Linux may share the cores among sessions first.

**Cost.** None known.

**Test.** `tests/agent/test_etcd_priority.py`
