# A coordinator that was behind with its messages delayed a stop by two deadlines

Severity: broken promise. Status: fixed.

**How it showed.** With a standing backlog, a stop interrupted a long step after 11.5 s and not after 1.4 s. That time was missing for its checkpoint.

**Found by.** A review of [the fix for false evictions in a backlog](busy-coordinator-evicts-unread.md).

**Cause.** That fix put off all timeouts until the messages were read, and a stop's timers were among them.

**Fix.** Those timers judge no worker, so they now run during a backlog too (`Coordinator.check_stop`).

**Cost.** None measured. The coordinator reads a stop's timers during a backlog too.

**Test.** `tests/coordinator/test_backlog.py`
