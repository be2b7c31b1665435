"""Keeps the layers' times right after the calibration, which can be wrong, and which a job's data can outdate.

A wrong layer time makes whoever holds the layer seem slow, or everyone else. The two causes differ in what they follow.
A worker's slowness shows in all layers that it runs, or ran before. A layer's error shows on all workers that run it.
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Mapping

from unbroken.coordinator.balancer.speeds import JUMP, SAMPLE_SECONDS
from unbroken.preflight.profile import JobProfile

_SAMPLES, _WITNESSES = 2, 2
"""An error counts only as far as this many samples in a row show it, on each of at least this many workers."""
_MIN_SHARE = 0.1
"""A layer is corrected only if that changes its worker's time by this fraction. The times of tiny layers are noise."""


class _Moves:
    """Finds layers in which workers are faster, from their first samples on, than they were just before they moved.

    That shows a time which is too long even if only slow workers run the layer, and so seem to be of the usual speed.
    A worker that recovers does not look like this, unless it does so at the moment of its move.
    """

    def __init__(self) -> None:
        self._latest: dict[str, dict[int, deque[float]]] = {}
        """By worker and present layer, the samples since the worker took the layer."""
        self._before: dict[tuple[str, int], float] = {}
        """By worker and new layer, the worker's error before the move. Kept until the layer has its samples."""
        self._gains: dict[int, deque[tuple[str, float]]] = defaultdict(lambda: deque(maxlen=_WITNESSES))

    def observe(self, errors: Mapping[tuple[str, int], float], idle: Collection[str]) -> None:
        """`idle` workers keep their samples: a slow worker often has no micro-batch in the steps before it moves."""
        earlier, waiting = self._latest, self._before
        self._latest, self._before = defaultdict(dict, {w: earlier[w] for w in idle if w in earlier}), {}
        old = {w: [_common(s) for s in own.values() if len(s) == _SAMPLES] for w, own in earlier.items()}
        for (worker, index), error in errors.items():
            self._latest[worker][index] = samples = earlier.get(worker, {}).get(index, deque(maxlen=_SAMPLES))
            before = _common(old[worker]) if old.get(worker) and not samples else waiting.get((worker, index))
            samples.append(error)
            if before is not None and len(samples) < _SAMPLES:
                self._before[worker, index] = before
            elif before is not None:
                self._gains[index].append((worker, max(samples) - before))

    def error_of(self, index: int) -> float:
        gains = dict(self._gains[index])
        return min(_common(gains.values()), 0.0) if len(gains) == _WITNESSES else 0.0

    def correct(self, index: int, error: float) -> None:
        self._gains[index].clear()
        for own in self._latest.values():
            _shift(own.get(index, deque()), error)


class LayerDrift:
    """Errors are logarithms of measured over profiled times, minus the median error of their sample."""

    def __init__(self) -> None:
        self._times: dict[tuple[str, int], list[float]] = defaultdict(list)
        """By worker and layer, the seconds in each step since the last sample."""
        self._seconds = 0.0
        self._errors: dict[int, dict[str, deque[float]]] = defaultdict(dict)
        """By layer and worker, the latest samples. The workers that ran the layer last come last."""
        self._moves = _Moves()

    def observe(
        self, profile: JobProfile, times: Mapping[str, Mapping[int, float]], seconds: float
    ) -> dict[int, float]:
        """Takes a step, as `Calibration.observe` does. Returns the factors that the caller must correct layers by."""
        for worker, own in times.items():
            for index, taken in own.items():
                if taken > 0 and profile.layers[index].seconds > 0:
                    self._times[worker, index].append(taken)
        self._seconds += seconds
        if self._seconds < SAMPLE_SECONDS or not self._times:
            return {}
        idle = [worker for worker, own in times.items() if not own]
        holders, slowness = self._take_sample(profile, idle), self._slowness()
        loads = {worker: sum(profile.layers[index].seconds for index in own) for worker, own in times.items()}
        factors = {}
        for index, workers in holders.items():
            # No fault makes a layer faster, so its present workers are enough to show that its time is too long.
            error = min(self._error_of(index, len(workers), slowness), 0.0)
            error = error or self._error_of(index, max(len(workers), _WITNESSES), slowness)
            error = error if abs(error) > JUMP else self._moves.error_of(index)
            change = abs(math.expm1(error)) * profile.layers[index].seconds
            if abs(error) > JUMP and change > _MIN_SHARE * loads.get(workers[-1], 0):
                factors[index] = math.exp(error)
                self._moves.correct(index, error)
                for samples in self._errors[index].values():
                    _shift(samples, error)
        return factors

    def _take_sample(self, profile: JobProfile, idle: Collection[str]) -> dict[int, list[str]]:
        """Turns the steps since the last sample into errors. Returns the workers that ran each layer in them."""
        errors = {
            (worker, index): math.log(statistics.median_low(taken) / profile.layers[index].seconds)
            for (worker, index), taken in self._times.items()
        }
        self._times, self._seconds = defaultdict(list), 0.0
        usual, holders = statistics.median_low(errors.values()), defaultdict(list)
        self._moves.observe({key: error - usual for key, error in errors.items()}, idle)
        for (worker, index), error in errors.items():
            self._errors[index][worker] = samples = self._errors[index].pop(worker, deque(maxlen=_SAMPLES))
            samples.append(error - usual)
            holders[index].append(worker)
        for index, workers in holders.items():  # The present holders are kept, and about as many earlier ones.
            self._errors[index] = dict(list(self._errors[index].items())[-2 * max(len(workers), _WITNESSES) :])
        return holders

    def _error_of(self, index: int, count: int, slowness: Mapping[str, float]) -> float:
        """The error that the layer's last `count` workers all see, beyond their own slowness."""
        witnesses = dict(list(self._errors[index].items())[-count:])
        if len(witnesses) < count or min(map(len, witnesses.values())) < _SAMPLES or not witnesses.keys() & slowness:
            return 0.0
        return _common([_common(samples) - slowness.get(worker, 0.0) for worker, samples in witnesses.items()])

    def _slowness(self) -> dict[str, float]:
        """The error that all layers of a worker have in common. It is unknown for one that has run only one layer."""
        errors = defaultdict(list)
        for witnesses in self._errors.values():
            for worker, samples in witnesses.items():
                if len(samples) == _SAMPLES:
                    errors[worker].append(_common(samples))
        return {worker: _common(own) for worker, own in errors.items() if len(own) > 1}


def _shift(samples: deque[float], error: float) -> None:
    for _ in range(len(samples)):
        samples.append(samples.popleft() - error)


def _common(errors: Collection[float]) -> float:
    """The error nearest to 0, or 0 if their signs differ."""
    return min(max(0.0, min(errors)), max(errors))
