"""Corrects the layers' times from the first real steps. The survey times each for a moment, alone, on one host."""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from unbroken.exact.facts import Facts, LayerFacts
from unbroken.plan.drafts import REMOTE_BYTES_PER_SECOND, traffic
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Vote

_STEPS, _SECONDS = 2, 0.6
"""Both must have been seen. Any later, and a wrong time would already have been taken for a pool's speed."""
_TRUST_IN_ALIKE_HOSTS = 0.5
"""When a whole pool is slower than the survey says, how much of that is put down to its layers and not its hosts."""
_SLOWEST_LINK, _FASTEST_LINK = 10e6, 600e6
"""Bytes a second. Even on the best network, a worker spends as much on a byte as it does within a host."""


def measured_link(facts: Facts, layout: Layout, votes: Mapping[str, Vote]) -> float:
    """The rate at which a worker sends or receives, in bytes a second, from one step on several machines.

    Either the network takes processor time from the passes, or its bandwidth holds up the all-reduce. A pool's last
    worker to finish waits for nothing but the network.
    """
    processor, wire = [], []
    for stage, pool in enumerate(layout.pools):
        passes, sums = traffic(facts, layout, stage)
        if passes + sums:
            processor += [votes[worker].preempted / (2 * (passes + sums)) for worker in pool]
        if sums:
            wire.append(min(votes[worker].all_reduce for worker in pool) / (2 * sums))
    if not any(processor + wire):
        return REMOTE_BYTES_PER_SECOND
    seconds = max(statistics.median(processor) + 1 / _FASTEST_LINK, statistics.median(wire or [0]))
    return max(1 / seconds, _SLOWEST_LINK)


class Calibration:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._errors: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
        """By worker and layer, the logarithms of measured over surveyed times."""
        self._steps, self._seconds, self.over = 0, 0.0, False

    def observe(self, times: Mapping[str, Mapping[int, float]], seconds: float, local: bool) -> Facts | None:
        """Takes each worker's seconds for a micro-batch in each of its layers. Returns better facts, once."""
        if self.over:
            return None
        for worker, own in times.items():
            for index, taken in own.items():
                if taken > 0 and (surveyed := self._facts.layers[index].seconds) > 0:
                    self._errors[worker][index].append(math.log(taken / surveyed))
        self._steps, self._seconds = self._steps + 1, self._seconds + seconds
        self.over = self._steps >= _STEPS and self._seconds >= _SECONDS
        if not (self.over and self._errors):
            return None
        factors = self._factors(1.0 if local else _TRUST_IN_ALIKE_HOSTS)
        layers = (_scaled(layer, math.exp(factors.get(layer, 0.0))) for layer in self._facts.layers)
        self._errors.clear()
        return msgspec.structs.replace(self._facts, layers=tuple(layers))

    def _factors(self, trust: float) -> dict[LayerFacts, float]:
        """Layers that the survey found equal stay so. If several pools hold one, it shows how fast their hosts are."""
        seen = {
            worker: [(self._facts.layers[index], statistics.median(errors)) for index, errors in own.items()]
            for worker, own in self._errors.items()
        }
        holders = defaultdict(set)
        for worker, own in seen.items():
            for layer, _ in own:
                holders[layer].add(frozenset(self._errors[worker]))
        raw = _medians([pair for own in seen.values() for pair in own])
        usual = _weighted_mean([(layer, raw[layer]) for layer in self._facts.layers if layer in raw])
        corrected = []
        for own in seen.values():
            if shared := [(layer, error - raw[layer]) for layer, error in own if len(holders[layer]) > 1]:
                slowness = _weighted_mean(shared)
            else:
                slowness = (1 - trust) * (_weighted_mean(own) - usual)
            corrected += [(layer, error - slowness) for layer, error in own]
        return _medians(corrected)


def _medians(pairs: list[tuple[LayerFacts, float]]) -> dict[LayerFacts, float]:
    errors = defaultdict(list)
    for layer, error in pairs:
        errors[layer].append(error)
    return {layer: statistics.median(own) for layer, own in errors.items()}


def _weighted_mean(pairs: list[tuple[LayerFacts, float]]) -> float:
    return statistics.fmean([error for _, error in pairs], [layer.seconds for layer, _ in pairs])


def _scaled(layer: LayerFacts, factor: float) -> LayerFacts:
    times = {name: getattr(layer, name) * factor for name in ("forward", "backward", "deferrable")}
    return msgspec.structs.replace(layer, **times)
