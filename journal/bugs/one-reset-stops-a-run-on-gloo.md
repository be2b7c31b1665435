# With `--exchange torch`, a reset that only the sender got stopped the run for a minute

Severity: crash or hang. Status: fixed.

**How it showed.** A firewall reset a stage's last send before it waited. There was no step for twelve deadlines, on a sound network.

**Found by.** An independent tester of faults in the network.

**Cause.** Nothing waits for a send, so only the next send or the receiver's timeout found the reset.

**Fix.** While a message is not acknowledged, the sender now and then starts a send that nothing receives. That fails if the connection has ended. The same run went on after 1.2 s.

**Test.** `tests/comm/test_stalled_gloo.py::test_a_sender_notices_a_reset_after_its_last_send`.
