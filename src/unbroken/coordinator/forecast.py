"""How far the run may get before its next status is in the store: see checkpoint/records/shown_steps.py."""

import math

_LEAST = 4
_SECONDS = 4.0
"""The forecast covers so long at the present pace. A status is written every second, and some writes are slow."""
_MEASURE_SECONDS = 1.0


class Forecast:
    def __init__(self) -> None:
        self._since: tuple[float, int] | None = None
        """The time and the step at which the present measurement began."""
        self._pace = 0.0
        self._renew_at = math.inf

    def renew(self, now: float, reached: int, is_training: bool) -> int:
        """Returns `Status.may_reach`."""
        if not is_training:
            self._since, self._renew_at = None, reached
            return reached
        then, step = self._since = self._since or (now, reached)
        pace = (reached - step) / max(now - then, _MEASURE_SECONDS)
        ahead = _LEAST + math.ceil(_SECONDS * max(pace, self._pace))
        if now - then >= _MEASURE_SECONDS:
            self._since, self._pace = (now, reached), pace
        self._renew_at = reached + ahead / 2
        return reached + ahead

    def is_running_out(self, reached: int) -> bool:
        """Whether the run has become faster, so that the next status must not wait for its turn."""
        return reached > self._renew_at
