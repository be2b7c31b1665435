"""How fast each worker is, from the time that its passes take. Noise changes no belief.

A belief moves seldom, since layouts are planned from it. It takes a jump in two samples, a drift in several, or errors
all over a crowd. Quotas cost nothing to change, so they also follow the latest sample, as far as errors have lasted.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from unbroken.exact.facts import Facts
from unbroken.plan.layout import Layout

_SAMPLE_SECONDS = 0.3
"""Shorter steps are added up, since the scheduler's time slices would drown them."""
_JUMP = math.log(1.35)
"""Two samples in a row that are this far out are believed at once."""
_DRIFT, _DOUBTS, _SAMPLES = math.log(1.04), 4, range(4, 11)
"""A smaller change is believed when the mean of a few samples is so many standard errors out."""
_CROWD, _CLEAR = 16, 6
"""So many workers can be judged together. Their errors must then exceed the noise by this, over the count's root."""
_FADE = 0.8
"""For each step, of the evidence on how long errors last."""
_SLOW = 0.75
_FORGET = 12
"""Deadlines without a sample, after which a worker gets another chance."""


@dataclass
class _Record:
    """Speeds are logarithms here, and 0 is the speed of the median worker."""

    sampled: float
    believed: float = 0.0
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES[-1]))

    def revise(self, change: float, keep: Iterable[float] | None = None) -> float:
        """Returns the size of the change. `keep` takes the place of the samples."""
        self.believed += change
        self.samples = self.samples if keep is None else deque(keep, self.samples.maxlen)
        return abs(change)

    def add(self, speed: float, now: float) -> float:
        self.sampled = now
        self.samples.append(speed)
        errors = [sample - self.believed for sample in self.samples]
        if jump := _jump(errors[-2:]):
            return self.revise(statistics.fmean(jump), keep=[self.believed + error for error in jump])
        return self.revise(_drift(errors))


class _Lasting:
    """How much of an error is still there in the next sample: the slope of each on the one before, over all workers."""

    def __init__(self) -> None:
        self._products = self._squares = self._pairs = 0.0

    def add(self, pairs: Sequence[tuple[float, float]]) -> None:
        self._products = _FADE * self._products + math.fsum(before * after for before, after in pairs)
        self._squares = _FADE * self._squares + math.fsum(before**2 for before, _ in pairs)
        self._pairs = _FADE * self._pairs + len(pairs)

    @property
    def share(self) -> float:
        """Less what chance alone could give."""
        slope = self._products / self._squares - 1 / math.sqrt(self._pairs) if self._squares else 0.0
        return min(max(slope, 0.0), 1.0)


class Speeds:
    def __init__(self, facts: Facts, deadline: float, hunch: Callable[[str], float] = lambda _: 1.0) -> None:
        """`hunch` is the speed of a worker that has not been timed."""
        self._hunch = hunch
        self._seconds, self._deadline = [layer.seconds for layer in facts.layers], deadline
        self._records: dict[str, _Record] = {}
        self._work: dict[str, float] = {}
        self._busy: dict[str, float] = {}
        self._lasting = _Lasting()

    def of(self, worker: str) -> float:
        return math.exp(self._records[worker].believed) if worker in self._records else self._hunch(worker)

    def next_of(self, worker: str) -> float:
        """The best guess for the next step."""
        if (record := self._records.get(worker)) is None:
            return self.of(worker)
        return math.exp(record.believed + self._lasting.share * (record.samples[-1] - record.believed))

    def slow(self) -> dict[str, float]:
        return {worker: round(self.of(worker), 2) for worker in self._records if self.of(worker) < _SLOW}

    def observe(self, layout: Layout, busy: Mapping[str, float], now: float, local: bool = False) -> float:
        """Takes the seconds that each worker spent on a step's passes. Returns the largest change of belief."""
        if not (speeds := self._measure(layout, busy, local)):
            return 0.0
        known = ((self._records[worker], speed) for worker, speed in speeds.items() if worker in self._records)
        self._lasting.add([(record.samples[-1] - record.believed, speed - record.believed) for record, speed in known])
        self._records |= {w: _Record(now, math.log(self.of(w))) for w in speeds if w not in self._records}
        changes = [self._records[worker].add(speed, now) for worker, speed in speeds.items()]
        for worker in self._records.keys() - speeds.keys():
            if now - self._records[worker].sampled > _FORGET * self._deadline:
                changes.append(abs(self._records.pop(worker).believed))
        return max(*changes, _revise_together(self._records.values()))

    def _measure(self, layout: Layout, busy: Mapping[str, float], local: bool) -> dict[str, float]:
        """A sample for each worker, or none if the steps since the last were too short."""
        for worker, load in layout.loads(self._seconds).items():
            if load and busy[worker] > 0:
                self._work[worker] = self._work.get(worker, 0) + load
                self._busy[worker] = self._busy.get(worker, 0) + busy[worker]
        if max(self._busy.values(), default=0) < _SAMPLE_SECONDS:
            return {}
        speeds = {worker: math.log(work / self._busy[worker]) for worker, work in self._work.items()}
        self._work, self._busy = {}, {}
        # Measured against what we believe, so that the scale stays put when some workers slow down.
        usual = statistics.median_high(speed - math.log(self.of(worker)) for worker, speed in speeds.items())
        speeds = {worker: speed - usual for worker, speed in speeds.items()}
        for pool in layout.pools if local else ():
            # On one machine, a whole pool that is a little off shows an error in its layers' times. Trading its
            # workers for others would not help.
            ours = {worker: speeds[worker] for worker in pool if worker in speeds}
            if ours and abs(common := statistics.median_high(ours.values())) < _JUMP:
                speeds |= {worker: speed - common for worker, speed in ours.items()}
        return speeds


def _jump(errors: Sequence[float]) -> list[float]:
    """Those of two errors in a row that show one."""
    if len(errors) < 2 or not (min(errors) > _JUMP or max(errors) < -_JUMP):
        return []
    mild, wild = sorted(errors, key=abs)
    return [mild, wild] if abs(wild - mild) < _JUMP else [mild]  # The other may be a single stall.


def _drift(errors: Sequence[float]) -> float:
    """Their mean, unless noise explains it."""
    if len(errors) not in _SAMPLES:
        return 0.0
    mean, count = statistics.fmean(errors), len(errors)
    standard_error = math.sqrt(math.fsum((error - mean) ** 2 for error in errors) / (count - 1) / count)
    return mean if abs(mean) >= max(_DRIFT, _DOUBTS * standard_error) else 0.0


def _revise_together(everyone: Iterable[_Record]) -> float:
    """Two samples prove little about one worker. But many workers show how large the noise is."""
    records = [record for record in everyone if len(record.samples) > 1]
    if len(records) < _CROWD:
        return 0.0
    pairs = [(record.samples[-2], record.samples[-1]) for record in records]
    errors = [sum(pair) / 2 - record.believed for pair, record in zip(pairs, records, strict=True)]
    noise = statistics.fmean((a - b) ** 2 / 4 for a, b in pairs)
    spread = statistics.fmean(error**2 for error in errors)
    if spread < max(noise * (1 + _CLEAR / math.sqrt(len(records))), _DRIFT**2):
        return 0.0
    real = 1 - noise / spread
    return max(record.revise(error * real, pair) for record, pair, error in zip(records, pairs, errors, strict=True))
