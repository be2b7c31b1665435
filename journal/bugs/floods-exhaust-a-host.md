# Strangers' connections could exhaust a host, or block its dashboard

Severity: security. Status: fixed.

**How it showed.** Each connection held a descriptor and up to 64 MiB for a deadline. 64 idle ones kept everybody from the dashboard.

**Found by.** An independent reader of SECURITY.md.

**Cause.** Nothing limited the connections that had yet to prove the token, and ZeroMQ has one limit for frames before and after its handshake.

**Fix.** One class, `Strangers`, limits them for ZeroMQ's listeners, the workers' and the dashboard's, by hanging up on the oldest. Messages to a listener go in small frames, so its limit is 64 KiB.
The port on which a joining host is called back accepts nothing any more: its unread events could have blocked ZeroMQ's thread.

**Cost.** One more event for each connection, and one more copy of a message above 32 KiB. A member is hung up on, and dials again, if 2,048 others connect during its handshake.

**Test.** `tests/comm/test_floods.py`
