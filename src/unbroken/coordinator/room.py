"""How many checkpoints the coordinator keeps while its store refuses writes for lack of room."""

import math

from unbroken.checkpoint.retention import fewer_for_a_stop

_SETTLE_SECONDS = 1.0
"""A refusal that is heard sooner after a clean-up may be from before its end."""


class RoomForAStop:
    """A stop first gets an ordinary clean-up. Each refusal that outlasts a clean-up then costs an older checkpoint."""

    def __init__(self) -> None:
        self.at_most = 0
        """For `Retention.at_most`."""
        self._at_first, self._tried_until = 0, math.inf

    def refused(self, checkpoints: int, now: float) -> None:
        self._at_first = self._at_first or checkpoints
        if now > self._tried_until:
            self.at_most, self._tried_until = fewer_for_a_stop(self._at_first, checkpoints), math.inf

    def cleaned_up(self, at_most: int, now: float) -> None:
        """A clean-up with that limit has ended, or failed."""
        if self._at_first and at_most == self.at_most:
            self._tried_until = min(self._tried_until, now + _SETTLE_SECONDS)
