"""Measures whether a layout that was adopted for its predicted speed really is faster than the one before it.

Step times drift with the data and with the machines, by more than a new layout usually gains. So two layouts are
compared by their utilization: the share of a step for which the workers compute, weighted by their speeds.
Time in which messages have a worker's core does not count, or a layout that sends more would look busier.
"""

import statistics
from collections import deque
from typing import NamedTuple

from unbroken.plan.layout import Layout

_STEPS = 4
"""How many steps of each layout are compared. The first step of a layout is not timed."""
_MIN_LOSS = 0.02
"""The run goes back only if each step of the new layout was worse than the old one's median by this fraction."""


class _Change(NamedTuple):
    previous: Layout
    utilization: float
    """Of the previous layout."""
    promise: float
    """The fraction of a step that the change was predicted to save."""


class LayoutTrial:
    """What the steps have shown about layouts. It holds only for the same workers, at about the same speeds."""

    def __init__(self) -> None:
        self.broken_promise = 0.0
        """The largest predicted gain that did not come, as a fraction. Predictions can be wrong by that much."""
        self.fallback: Layout | None = None
        """The previous layout, if it has proved faster than the present one."""
        self._change: _Change | None = None
        self._utilizations: deque[float] = deque(maxlen=_STEPS)
        self._durations: deque[float] = deque(maxlen=_STEPS)
        self._last_step_at: float | None = None

    @property
    def step_seconds(self) -> float:
        """How long the last steps took from vote to vote. 0 if none has been timed."""
        return statistics.median_low(self._durations or [0.0])

    def begin(self, previous: Layout, promise: float) -> None:
        """Call it when the same workers get a new layout. One that has no `promise` is not put on trial."""
        is_measured = promise > 0 and self._utilizations
        self._change = _Change(previous, statistics.median_low(self._utilizations), promise) if is_measured else None
        self.fallback = self._last_step_at = None
        self._utilizations.clear()

    def forget_old_speeds(self) -> None:
        """Call it when a speed has jumped. That takes two steps to show, so the last step had the new speed already."""
        if self._change and len(self._utilizations) < 2:
            return  # The estimates are still following the jump that led to this change.
        self.broken_promise, self._change = 0.0, None
        self._utilizations = deque(list(self._utilizations)[-1:], _STEPS)

    def observe(self, mean_running_seconds: float, now: float) -> bool:
        """Takes a step that has just ended. Returns whether that has produced a `fallback`."""
        if self._last_step_at is not None and now > self._last_step_at:
            self._durations.append(now - self._last_step_at)
            self._utilizations.append(mean_running_seconds / self._durations[-1])
        self._last_step_at = now
        if self._change is None or len(self._utilizations) < _STEPS:
            return False
        change, self._change = self._change, None
        if statistics.median(self._utilizations) <= change.utilization:
            self.broken_promise = max(self.broken_promise, change.promise)
        if max(self._utilizations) < (1 - _MIN_LOSS) * change.utilization:
            self.fallback = change.previous
        return self.fallback is not None
