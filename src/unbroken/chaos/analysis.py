"""Goodput and the time lost to faults, as benchmarks/README.md defines them.

It needs only the times at which steps were completed, and a fault log. So it measures any trainer.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median

from unbroken import events
from unbroken.chaos.log import Strike

_SETTLING = 3
"""Steps after a fault that count towards its cost. The first may have been all but done when it struck."""
_BACK = 1.5
"""Throughput is back when a step takes at most this many times the steady time."""
_SAMPLE = 20
"""The most steps from which a steady time is taken."""


@dataclass(frozen=True)
class Step:
    time: float
    """When it was completed, on the fault log's clock."""
    number: int
    tokens: float


@dataclass(frozen=True)
class Loss:
    kind: str
    """A kind of fault; "return" for a host that came or came back; "overlap" for several that cannot be told apart."""
    time: float
    seconds: float
    """Noise can make it slightly negative."""


@dataclass(frozen=True)
class Cost:
    """Seconds lost to the faults of one kind."""

    kind: str
    count: int
    median: float
    worst: float


class Timeline:
    def __init__(self, steps: Iterable[Step], strikes: Sequence[Strike], hosts: int) -> None:
        """`hosts` is how many there were at the start. Steps may repeat, and each counts once."""
        self._steps: list[Step] = []
        for step in sorted(steps, key=lambda step: (step.time, step.number)):
            if not self._steps or step.number > self._steps[-1].number:
                self._steps.append(step)
        self._times = [step.time for step in self._steps]
        self._strikes, self._hosts = strikes, hosts
        self._changes = sorted({time for s in strikes for time in (s.time, s.until) if time is not None})

    def capacity(self, time: float) -> float:
        """The hosts that the fault log has up. A slowed one counts half."""
        active = [strike for strike in self._strikes if strike.covers(time)]
        down = {host for strike in active if strike.disables for host in strike.hosts}
        slowed = {host for strike in active if strike.kind == "slow" for host in strike.hosts} - down
        joined = sum(len(s.hosts) for s in self._strikes if s.kind == "join" and s.time <= time)
        return self._hosts + joined - len(down) - len(slowed) / 2

    def goodput(self) -> float:
        """Tokens a second, from the end of the first step to the end of the last."""
        if len(self._steps) < 2:
            return 0.0
        tokens = sum(b.tokens * (b.number - a.number) for a, b in pairwise(self._steps))
        return tokens / (self._times[-1] - self._times[0])

    def mean_capacity(self) -> float:
        if len(self._steps) < 2:
            return self._hosts
        spans = self._spans(self._times[0], self._times[-1])
        return fmean([capacity for _, capacity in spans], [seconds for seconds, _ in spans])

    def share_of_ideal(self, host_rate: float) -> float:
        """`host_rate` is the tokens a second of plain PyTorch on one host."""
        return self.goodput() / (host_rate * self.mean_capacity())

    def losses(self, returns: Iterable[float] = ()) -> list[Loss]:
        """`returns` are the times at which the trainer took hosts in, if it says so."""
        struck = [(strike.time, str(strike.kind)) for strike in self._strikes if strike.kind != "join"]
        upsets = sorted(struck + [(time, "return") for time in returns])
        upsets = [(time, kind) for time, kind in upsets if self._times and self._times[0] < time < self._times[-1]]
        unit, found = self._unit_seconds(), []
        while upsets:
            episode, first = [upsets.pop(0)], None
            while True:
                later = upsets[0][0] if upsets else self._times[-1]
                start, end, pace = self._window(*episode[-1], later, unit)
                first = start if first is None else first
                if not upsets or self._times[end] <= later:
                    break
                episode.append(upsets.pop(0))
            wall = sum(seconds for seconds, left in self._spans(self._times[first], self._times[end]) if left)
            done = self._steps[end].number - self._steps[first].number
            found.append(Loss(_name([kind for _, kind in episode]), episode[0][0], wall - done * pace))
        return found

    def _window(self, time: float, kind: str, later: float, unit: float) -> tuple[int, int, float]:
        """The last step before an upset, the step at which throughput is back, and the steady seconds of a step."""
        before, last = bisect_right(self._times, time) - 1, len(self._times) - 1
        end = min(before + _SETTLING, last)
        calm = range(end, min(bisect_right(self._times, later) - 1, end + _SAMPLE))
        # A slowed host is to be worked round, so the steps that it holds up are no yardstick.
        measured = len(calm) >= _SETTLING and kind != "slow"
        pace = median(map(self._seconds, calm)) if measured else unit / max(self.capacity(self._times[end]), 0.5)
        while end < last and self._times[end + 1] <= later and self._seconds(end) > _BACK * pace:
            end += 1
        # A host is reported as taken in after the work of taking it in.
        return max(before - (kind == "return"), 0), end, pace

    def _seconds(self, index: int) -> float:
        """Of the step after this one."""
        this, following = self._steps[index : index + 2]
        return (following.time - this.time) / (following.number - this.number)

    def _unit_seconds(self) -> float:
        """What a usual step would take on one host."""
        indices = range(0, len(self._steps) - 1, 1 + len(self._steps) // 1000)
        return median([self._seconds(i) * self.capacity(self._times[i]) for i in indices] or [0.0])

    def _spans(self, start: float, end: float) -> list[tuple[float, float]]:
        """Stretches of unchanged capacity: the seconds and the capacity of each."""
        edges = [start, *(time for time in self._changes if start < time < end), end]
        return [(b - a, self.capacity(a)) for a, b in pairwise(edges)]


def costs(losses: Iterable[Loss]) -> list[Cost]:
    by_kind: dict[str, list[float]] = defaultdict(list)
    for loss in losses:
        by_kind[loss.kind].append(loss.seconds)
    return [Cost(kind, len(lost), median(lost), max(lost)) for kind, lost in sorted(by_kind.items())]


def steps_in(heard: Iterable[events.Event]) -> list[Step]:
    return [Step(event.time, event.step, event.count) for event in heard if isinstance(event, events.Stepped)]


def returns_in(heard: Iterable[events.Event]) -> list[float]:
    """When a layout took in a worker that the one before did not have."""
    layouts = sorted((event for event in heard if isinstance(event, events.LaidOut)), key=lambda event: event.time)
    return [b.time for a, b in pairwise(layouts) if {w.id for w in b.workers} - {w.id for w in a.workers}]


def _name(kinds: list[str]) -> str:
    """A run that has lost all power, or a stage, may be waiting for the returns that follow."""
    alone = len(kinds) == 1 or (kinds[0] in ("power", "stage") and set(kinds[1:]) == {"return"})
    return kinds[0] if alone else "overlap"
