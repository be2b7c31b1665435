"""Keeps a coordinator that is short of processor time from blaming the workers for its own delays.

While messages pile up, reports are read late and answered late. So the workers look silent and deaf, and they still do
for a round trip after the coordinator has caught up. The watchers evict the dead meanwhile (following/watcher.py).
"""

import math

# Durations, as multiples of --deadline.
_HARMLESS = 0.15
"""A shorter backlog is within the timeouts' usual margins."""
_LONGEST = 2
"""After so long the timeouts are checked anyway, or a flood of messages would suspend them for good."""
_MAX_RECOVERY = 0.55
"""Time enough for a worker whose host has changed its route meanwhile to connect, and to be answered."""


class Backlog:
    """Times are readings of a monotonic clock."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._caught_up_at, self._is_behind = math.inf, False
        self._excused_seconds, self._recovered_at = 0.0, -math.inf

    def note(self, now: float, is_behind: bool) -> None:
        """Call it in each turn of the loop. `is_behind` says that messages were left unread."""
        seconds = now - self._caught_up_at
        if self._is_behind and not is_behind and seconds > _HARMLESS * self._deadline:
            self._excused_seconds = min(self.excused_seconds(now) + seconds, _LONGEST * self._deadline)
            self._recovered_at = max(self._recovered_at, now + min(seconds, _MAX_RECOVERY * self._deadline))
        self._caught_up_at = min(self._caught_up_at, now) if is_behind else now
        self._is_behind = is_behind

    def seconds(self, now: float) -> float:
        """For how long messages have been left unread."""
        return now - self._caught_up_at

    def is_being_read(self, now: float) -> bool:
        """Whether the check of the timeouts should wait."""
        return self._is_behind and self.seconds(now) < _LONGEST * self._deadline

    def note_lag(self, now: float, lag: float) -> None:
        """Relays keep a backlog to themselves, and say for how long they wait. A report and its answer each wait so."""
        if lag > _HARMLESS * self._deadline:
            self._excused_seconds = max(self.excused_seconds(now), min(2 * lag, _LONGEST * self._deadline))
            self._recovered_at = max(self._recovered_at, now + min(lag, _MAX_RECOVERY * self._deadline))

    def excused_seconds(self, now: float) -> float:
        """How much of a worker's silence a backlog that has just ended, or the relays' lag, can explain."""
        return self._excused_seconds if now < self._recovered_at else 0.0
