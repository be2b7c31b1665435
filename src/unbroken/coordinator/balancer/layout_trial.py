"""Measures whether a layout that was adopted for its predicted speed really is faster than the one before it.

Step times drift with the data and with the machines, by more than a new layout usually gains. So two layouts are
compared by their utilization: the share of a step for which the workers compute, weighted by their speeds.
Time in which messages have a worker's core does not count, or a layout that sends more would look busier.

A large run has a fault every few steps, so a trial outlasts the loss of a few workers, and of its coordinator.
"""

import statistics
from collections import deque
from collections.abc import Collection
from itertools import islice

from msgspec.structs import replace

from unbroken.comm.messages import LayoutChange
from unbroken.plan.layout import Layout

_STEPS = 4
"""How many steps of each layout are compared. The first step of a layout is not timed."""
_MIN_LOSS = 0.02
"""The run goes back only if each step of the new layout was worse than the old one's median by this fraction."""
_FEW = 1 / 16
"""If no more than this share of the workers come or go, what has been measured still holds."""


class LayoutTrial:
    """What the steps have shown about layouts. It holds only for about the same workers and speeds."""

    def __init__(self) -> None:
        self.broken_promise = 0.0
        """The largest predicted gain that did not come, as a fraction. Predictions can be wrong by that much."""
        self.fallback: Layout | None = None
        """The previous layout, if it has proved faster than the present one."""
        self._change: LayoutChange | None = None
        self._utilizations: deque[float] = deque(maxlen=_STEPS)
        self._durations: deque[float] = deque(maxlen=_STEPS)
        self._last_step_at: float | None = None

    @property
    def step_seconds(self) -> float:
        """How long the last steps took from vote to vote. 0 if none has been timed."""
        return statistics.median_low(self._durations or [0.0])

    def after(
        self, present: Layout, workers: Collection[str], proposal: Layout | None, promise: float
    ) -> "LayoutTrial":
        """The trial that follows a quiesce. Without a `proposal`, the `workers` keep the present layout's shape."""
        moved = len(set(proposal.workers if proposal else workers).symmetric_difference(present.workers))
        if moved > _FEW * len(present.workers):
            return LayoutTrial()
        if proposal and (not moved or proposal.cuts != present.cuts):
            self._change, self.fallback = self._change_from(present, promise), None
            self._utilizations.clear()
        self._last_step_at = None
        return self

    def _change_from(self, present: Layout, promise: float) -> LayoutChange | None:
        """A layout that has no `promise` is not put on trial."""
        is_measured = promise > 0 and self._utilizations
        return LayoutChange(present, statistics.median_low(self._utilizations), promise) if is_measured else None

    def bequest(self, present: Layout, proposal: Layout | None, promise: float) -> LayoutChange | None:
        """For a step's decision. A `proposal`'s trial is included, since the change precedes the next decision."""
        is_coming = proposal is not None and proposal.cuts != present.cuts
        if not (change := self._change_from(present, promise) if is_coming else self._change):
            return None
        nameless = tuple(("",) * len(group) for group in change.previous.dp_groups)
        return replace(change, previous=replace(change.previous, dp_groups=nameless, quotas=(), witnesses=()))

    def inherit(self, change: LayoutChange | None, present: Layout) -> None:
        """Takes a `bequest`. The present workers fill the previous layout's groups in turn."""
        self._change = None
        if change and change.previous.cuts != present.cuts:
            workers = iter(present.workers)
            groups = tuple(tuple(islice(workers, len(group))) for group in change.previous.dp_groups)
            self._change = replace(change, previous=replace(change.previous, dp_groups=groups))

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
