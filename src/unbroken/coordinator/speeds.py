"""How fast each worker is, from the time that its passes take."""

import statistics
from collections import deque
from collections.abc import Mapping

from unbroken.exact.facts import Facts
from unbroken.plan.layout import Layout

_STEPS = 3
"""The median of so many is believed, so that one bad step counts for nothing."""
_SLOW = 0.75


class Speeds:
    def __init__(self, facts: Facts) -> None:
        self._seconds = [layer.seconds for layer in facts.layers]
        self._samples: dict[str, deque[float]] = {}

    def observe(self, layout: Layout, busy: Mapping[str, float]) -> None:
        samples = {}
        for stage, pool in enumerate(layout.pools):
            work = sum(self._seconds[index] for index in layout.layers_of(stage))
            for worker, quota in zip(pool, layout.quotas[stage], strict=True):
                samples[worker] = self._samples.get(worker, deque(maxlen=_STEPS))
                if quota and busy[worker] > 0:
                    samples[worker].append(work * quota / busy[worker])
        self._samples = samples

    def slow(self) -> dict[str, float]:
        """The workers that are clearly slower than most, with their speed as a share of the usual."""
        speeds = {w: statistics.median(s) for w, s in self._samples.items() if len(s) == _STEPS}
        usual = statistics.median(speeds.values()) if speeds else 0
        return {worker: round(speed / usual, 2) for worker, speed in speeds.items() if speed < _SLOW * usual}
