# Logins can still hold up a failover, if etcd is short of processor time

Severity: crash or hang. Status: open.

**How it showed.** 39 hosts used an etcd with logins, their tokens had expired, and the coordinator crashed. With a core to itself, etcd let the run go on after 15 s.
With two busy processes on that core, there was no step for 75 s, when the test gave up. At `bbf2f81a` it was 21 s, and likewise no step.

**Found by.** [The reproducer](../old-reproducers.md) of [an earlier bug](logins-to-etcd-hold-up-a-failover.md), on a busy machine.

**Cause.** Probably the old one, at a higher threshold. All hosts log in at once, and etcd checks their passwords side by side. If that takes over `_LOGIN_SECONDS`, all give up and begin again,
while etcd still works on the old logins. We read that from the code, and did not trace it.

**Fix.** None yet. Left to try: double the limit after each login that timed out, or let hosts renew their logins at random times while they have a coordinator.

**Test.** `test_a_login_gets_through_if_etcd_needs_half_a_minute_for_it` in `tests/comm/test_etcd_logins.py` is expected to fail.
