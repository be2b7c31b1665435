"""Remembers which machines keep dropping out of the run, so that no stage is left to such machines alone."""

from collections import defaultdict, deque
from collections.abc import Iterable

_LOSSES, _WITHIN_SECONDS = 2, 1800.0
"""A machine is unreliable while it has been lost so often within this time."""


class Losses:
    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._times: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=_LOSSES))

    def note(self, machines: Iterable[str], now: float) -> None:
        """Losses within one deadline count as one, since a machine's workers seldom go all at once."""
        for machine in machines:
            if not (times := self._times[machine]) or now - times[-1] > self._deadline:
                times.append(now)
        for machine in [machine for machine, times in self._times.items() if now - times[-1] > _WITHIN_SECONDS]:
            del self._times[machine]

    def is_unreliable(self, machine: str, now: float) -> bool:
        times = self._times.get(machine, deque())
        return len(times) == _LOSSES and now - times[0] <= _WITHIN_SECONDS
