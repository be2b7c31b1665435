"""How long a silent worker is waited for, before the run goes on without it. Its eviction does not depend on this.

A suspicion saves most of a deadline if the worker is lost, and can cost a step if it is not. So the first comes at
once. After a false alarm the run outwaits stalls of that length, though never for longer than a suspicion would cost.
Only completed steps make it forget a stall, so no rhythm of stalls can keep a step from ending.
"""

import heapq
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from unbroken.comm.messages import host_of, slot_of

_MARGIN = 1.5
"""The patience, as a multiple of the longest stall."""
_MEMORY = 100
"""A stall is remembered for so many times the cost of a suspicion. So false alarms take about 1% of the time."""
_MANY_HOSTS = 3
"""If so many hosts stall, any other may be next."""
_TOGETHER = 0.1
"""Stalls that end within so many deadlines have one cause, such as a rack's switch."""


class StepTimer:
    """Times each step, from its first attempt to its decision. A pause or a restore starts that anew."""

    def __init__(self) -> None:
        self.total = 0.0
        """The seconds of all steps so far."""
        self._step, self._began_at, self._last = 0, math.inf, 0.0

    def begin(self, step: int, now: float) -> None:
        """Call for each attempt."""
        if step != self._step:
            self._step, self._began_at = step, now

    def end(self, now: float) -> float:
        self._last = now - self._began_at
        self.total += self._last
        self.reset()
        return self._last

    def reset(self) -> None:
        self._step, self._began_at = 0, math.inf

    def at_stake(self, now: float) -> float:
        """The seconds that an interruption can cost: those of the last step, or of this one if it is longer already."""
        return max(self._last, now - self._began_at)


class _Stall(NamedTuple):
    seconds: float
    trained: float
    """`StepTimer.total` when it ended."""


@dataclass
class _History:
    host: str
    stalls: list[_Stall] = field(default_factory=list)
    """Those that no later one has outlasted, so the longest is first."""
    recurs: bool = False
    stalls_alone: bool = False
    """Whether one of its stalls did not just follow another worker's."""


class Patience:
    def __init__(self, deadline: float) -> None:
        self.steps = StepTimer()
        self.least = 0.0
        """The seconds of silence after which a worker is suspected, unless there have been false alarms."""
        self._deadline, self._noted_at, self._reviewed = deadline, -math.inf, 0.0
        self._by_slot: dict[str, _History] = {}
        self._common: float | None = 0.0
        """The seconds for which `_MANY_HOSTS` have stalled. None if that must be found anew."""

    def seconds(self, worker: str, silent_since: float) -> float:
        return max(self.least, min(_MARGIN * self._longest_stall(worker), self._cost(silent_since)))

    def hear(self, worker: str, silence: float, was_suspected: bool, now: float) -> None:
        """Takes the end of a `silence`. It counts if it was a false alarm, or if only patience has prevented one."""
        if silence <= self.least or not (self._longest_stall(worker) or was_suspected or self._has_stalled(worker)):
            return
        history = self._by_slot.setdefault(slot_of(worker), _History(host_of(worker)))
        longer = [stall for stall in history.stalls if stall.seconds > silence]
        history.recurs = bool(history.stalls)
        history.stalls, self._common = [*longer, _Stall(silence, self.steps.total)], None
        if now - self._noted_at > _TOGETHER * self._deadline:
            history.stalls_alone, self._noted_at = True, now

    def _has_stalled(self, worker: str) -> bool:
        return slot_of(worker) in self._by_slot

    def _cost(self, now: float) -> float:
        """Of a suspicion, in seconds: the step, a layout without the worker, and another with it."""
        return self.steps.at_stake(now) + 2 * self.least

    def _longest_stall(self, worker: str) -> float:
        """That is to be expected of the worker. A single one counts only until a step ends."""
        self._forget_old()
        if self._common is None:
            by_host: dict[str, float] = {}
            for history in (history for history in self._by_slot.values() if history.stalls_alone):
                by_host[history.host] = max(history.stalls[0].seconds, by_host.get(history.host, 0.0))
            longest = heapq.nlargest(_MANY_HOSTS, by_host.values())
            self._common = longest[-1] if len(longest) == _MANY_HOSTS else 0.0
        own = self._by_slot.get(slot_of(worker))
        if own and (own.recurs or own.stalls[0].trained == self.steps.total):
            return max(own.stalls[0].seconds, self._common)
        return self._common

    def _forget_old(self) -> None:
        if self._reviewed == self.steps.total:
            return
        self._reviewed, self._common = self.steps.total, None
        long_ago = self.steps.total - _MEMORY * self._cost(-math.inf)
        for history in self._by_slot.values():
            history.stalls = [stall for stall in history.stalls if stall.trained > long_ago]
        self._by_slot = {slot: history for slot, history in self._by_slot.items() if history.stalls}
