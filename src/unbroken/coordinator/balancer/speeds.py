"""Estimates each worker's speed, relative to the median worker, from the time that its passes take.

Layouts are planned from the estimates, so noise must not move them. An estimate changes only after a jump in two
samples, a drift in several, or errors across many workers. Quotas cost nothing to change, so their `predict` also
follows the latest sample: to the extent that past errors have persisted, or fully if it is far outside the noise.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

SAMPLE_SECONDS = 0.3
"""Shorter steps are added up into one sample, since the operating system's time slices would drown them.

Waits for a core do not count towards it. On a busy machine they are that very noise, and can be many times the work.
"""
_USUAL_WAITS = 3
"""Workers of one machine share its cores. Their waits for one are luck, up to this many times the median worker's."""
JUMP = math.log(1.35)
"""Two samples in a row that are this far from the estimate change it at once."""
_DRIFT, _STANDARD_ERRORS, _SAMPLES = math.log(1.04), 4, range(4, 11)
"""A smaller change is accepted when the mean of a few samples is this many standard errors from the estimate."""
_MANY_WORKERS, _MARGIN = 16, 6
"""This many workers are judged together. Their errors must exceed the noise by the margin over the count's root."""
_DECAY = 0.8
"""Per sample, of the evidence on how errors persist."""
_OUTLIER, _LARGEST_DROP = 8, math.log(2)
"""Quotas follow one slow sample if its error is this many times the median error. It may be a stall, so not too far."""
_SLOW = 0.75
_FIRST_WAIT, _LONGEST_WAIT = 2, 12
"""Deadlines without a sample, after which a worker's estimate is dropped, so that it gets another chance. The wait
doubles with each chance, until two samples in a row show that the worker is no longer slow."""


@dataclass
class _SpeedHistory:
    """One worker's estimate and recent samples. Speeds are logarithms here, so the median worker has 0."""

    sampled_at: float
    estimate: float = 0.0
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES[-1]))

    def revise(self, change: float, keep: Iterable[float] | None = None) -> float:
        """Moves the estimate, and returns by how much. `keep`, if given, replaces the samples."""
        self.estimate += change
        self.samples = self.samples if keep is None else deque(keep, self.samples.maxlen)
        return abs(change)

    def add(self, speed: float, now: float) -> float:
        self.sampled_at = now
        self.samples.append(speed)
        errors = [sample - self.estimate for sample in self.samples]
        if jump := _jump(errors[-2:]):
            return self.revise(statistics.fmean(jump), keep=[self.estimate + error for error in jump])
        return self.revise(_drift(errors))


class _Autocorrelation:
    """How much of an error persists into the next sample: the slope of each error on the previous, over all workers."""

    def __init__(self) -> None:
        self._covariance = self._variance = self._pairs = 0.0

    def add(self, pairs: Sequence[tuple[float, float]]) -> None:
        self._covariance = _DECAY * self._covariance + math.fsum(before * after for before, after in pairs)
        self._variance = _DECAY * self._variance + math.fsum(before**2 for before, _ in pairs)
        self._pairs = _DECAY * self._pairs + len(pairs)

    @property
    def share(self) -> float:
        """The slope, minus what chance alone could give."""
        slope = self._covariance / self._variance - 1 / math.sqrt(self._pairs) if self._variance else 0.0
        return min(max(slope, 0.0), 1.0)


class Speeds:
    def __init__(self, profile: JobProfile, deadline: float, prior: Callable[[str], float] = lambda _: 1.0) -> None:
        """`prior` gives the speed of a worker that has not been timed."""
        self._prior, self._seconds, self._deadline = prior, [layer.seconds for layer in profile.layers], deadline
        self._records: dict[str, _SpeedHistory] = {}
        self._waits: dict[str, int] = {}
        """Of the slow workers that have had another chance, the deadlines until their next."""
        self._work: dict[str, float] = {}
        self._running: dict[str, float] = {}
        self._queued: dict[str, float] = {}
        self._persistence = _Autocorrelation()
        self._median_error = 0.0

    def of(self, worker: str) -> float:
        return math.exp(self._records[worker].estimate) if worker in self._records else self._prior(worker)

    def predict(self, worker: str) -> float:
        """The best guess at the worker's speed in the next step."""
        if (record := self._records.get(worker)) is None:
            return self.of(worker)
        error = record.samples[-1] - record.estimate
        expected = self._persistence.share * error
        if -error > max(JUMP, _OUTLIER * self._median_error):
            expected = min(expected, max(error, -_LARGEST_DROP))
        return math.exp(record.estimate + expected)

    def slow(self) -> dict[str, float]:
        return {worker: round(self.of(worker), 2) for worker in self._records if self.of(worker) < _SLOW}

    def observe(
        self,
        layout: Layout,
        busy: Mapping[str, float],
        now: float,
        local: bool = False,
        queued: Mapping[str, float] | None = None,
    ) -> float:
        """Takes each worker's `Vote.busy` and `Vote.queued`. Returns the largest change of estimate."""
        if not (speeds := self._measure(layout, busy, queued or {}, local)):
            return 0.0
        self._median_error = statistics.median_low(abs(speed - math.log(self.of(w))) for w, speed in speeds.items())
        known = ((self._records[worker], speed) for worker, speed in speeds.items() if worker in self._records)
        self._persistence.add(
            [(record.samples[-1] - record.estimate, speed - record.estimate) for record, speed in known]
        )
        self._records |= {w: _SpeedHistory(now, math.log(self.of(w))) for w in speeds if w not in self._records}
        changes = [self._records[worker].add(speed, now) for worker, speed in speeds.items()]
        changes += [self._forget_if_due(worker, now) for worker in list(self._records) if worker not in speeds]
        for worker in self._waits.keys() & speeds.keys():
            if len(latest := list(self._records[worker].samples)[-2:]) == 2 and min(latest) >= math.log(_SLOW):
                del self._waits[worker]
        return max(*changes, _revise_together(self._records.values()), self._rescale())

    def _forget_if_due(self, worker: str, now: float) -> float:
        """Only work can show that an idle worker has recovered. Returns by how much its estimate changed."""
        slow = min(self.of(worker), self.predict(worker)) < _SLOW  # One slow sample can leave it a quota of 0.
        wait = self._waits.get(worker, _FIRST_WAIT) if slow else _LONGEST_WAIT
        if now - self._records[worker].sampled_at <= wait * self._deadline:
            return 0.0
        if slow:
            self._waits[worker] = min(2 * wait, _LONGEST_WAIT)
        return abs(self._records.pop(worker).estimate)

    def _rescale(self) -> float:
        """If half of the workers recover at once, the others seem to have slowed down. But not all can be slow."""
        if (fastest := max(record.estimate for record in self._records.values())) > -JUMP:
            return 0.0
        return max(r.revise(-fastest, [sample - fastest for sample in r.samples]) for r in self._records.values())

    def _measure(
        self, layout: Layout, busy: Mapping[str, float], queued: Mapping[str, float], local: bool
    ) -> dict[str, float]:
        """A sample for each worker, or none if the steps since the last sample were too short."""
        for worker, load in layout.loads(self._seconds).items():
            if load and busy[worker] > (waited := queued.get(worker, 0.0)):
                self._work[worker] = self._work.get(worker, 0) + load
                self._running[worker] = self._running.get(worker, 0) + busy[worker] - waited
                self._queued[worker] = self._queued.get(worker, 0) + waited
        if max(self._running.values(), default=0) < SAMPLE_SECONDS:
            return {}
        luck = _USUAL_WAITS * statistics.median_low(self._queued.values()) if local else 0.0
        seconds = {worker: running + max(self._queued[worker] - luck, 0) for worker, running in self._running.items()}
        speeds = {worker: math.log(work / seconds[worker]) for worker, work in self._work.items()}
        self._work, self._running, self._queued = {}, {}, {}
        # Normalised against the estimates, so that the scale does not move when some workers slow down.
        usual = statistics.median_high(speed - math.log(self.of(worker)) for worker, speed in speeds.items())
        speeds = {worker: speed - usual for worker, speed in speeds.items()}
        for dp_group in layout.dp_groups if local else ():
            # On one machine, a whole group that is a little off shows an error in its layers' times. Exchanging its
            # workers for others would not help.
            in_group = {worker: speeds[worker] for worker in dp_group if worker in speeds}
            if in_group and abs(common := statistics.median_high(in_group.values())) < JUMP:
                speeds |= {worker: speed - common for worker, speed in in_group.items()}
        return speeds


def _jump(errors: Sequence[float]) -> list[float]:
    """Of two consecutive errors, those that show a jump in speed."""
    if len(errors) < 2 or not (min(errors) > JUMP or max(errors) < -JUMP):
        return []
    smaller, larger = sorted(errors, key=abs)
    return [smaller, larger] if abs(larger - smaller) < JUMP else [smaller]  # The larger may be a single stall.


def _drift(errors: Sequence[float]) -> float:
    """The mean of the errors, or 0 if noise explains it."""
    if len(errors) not in _SAMPLES:
        return 0.0
    mean, count = statistics.fmean(errors), len(errors)
    standard_error = math.sqrt(math.fsum((error - mean) ** 2 for error in errors) / (count - 1) / count)
    return mean if abs(mean) >= max(_DRIFT, _STANDARD_ERRORS * standard_error) else 0.0


def _revise_together(everyone: Iterable[_SpeedHistory]) -> float:
    """Two samples prove little about one worker. But many workers show how large the noise is."""
    records = [record for record in everyone if len(record.samples) > 1]
    if len(records) < _MANY_WORKERS:
        return 0.0
    pairs = [(record.samples[-2], record.samples[-1]) for record in records]
    errors = [sum(pair) / 2 - record.estimate for pair, record in zip(pairs, records, strict=True)]
    noise = statistics.fmean((a - b) ** 2 / 4 for a, b in pairs)
    spread = statistics.fmean(error**2 for error in errors)
    if spread < max(noise * (1 + _MARGIN / math.sqrt(len(records))), _DRIFT**2):
        return 0.0
    real = 1 - noise / spread
    return max(record.revise(error * real, pair) for record, pair, error in zip(records, pairs, errors, strict=True))
