"""Corrects the profile from the first real steps. The preflight times each layer only briefly, alone, on one host."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

import msgspec

from unbroken.comm.messages import Vote
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND, traffic
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile, LayerProfile

_STEPS, _SECONDS = 2, 0.6
"""How much training is observed first. Any longer, and a wrong layer time would be mistaken for a group's speed."""
_BLAME_ON_LAYERS = 0.5
"""When a whole group is slower than profiled, the fraction of that which is blamed on its layers, not its hosts."""
_SLOWEST_LINK, _FASTEST_LINK = 10e6, 600e6
"""Bytes a second. Even on the best network, a byte costs a worker as much time as it does within a host."""


def measured_link(
    profile: JobProfile, layout: Layout, votes: Mapping[str, Vote], site_of: Callable[[str], str]
) -> float:
    """The rate at which a worker sends or receives, in bytes a second, from one step on several machines.

    Either the network takes processor time from the passes, or its bandwidth holds up the all-reduce. The last worker
    of a data-parallel group to finish waits for nothing but the network.
    """
    processor, wire = [], []
    for stage, dp_group in enumerate(layout.dp_groups):
        passes, sums = traffic(profile, layout, stage)
        if passes + sums:
            processor += [votes[worker].preempted / (2 * (passes + sums)) for worker in dp_group]
        if sums and len(set(map(site_of, dp_group))) == 1:
            wire.append(min(votes[worker].all_reduce for worker in dp_group) / (2 * sums))
    if not any(processor + wire):
        return REMOTE_BYTES_PER_SECOND
    seconds = max(statistics.median(processor) + 1 / _FASTEST_LINK, statistics.median(wire or [0]))
    return max(1 / seconds, _SLOWEST_LINK)


class Calibration:
    def __init__(self, profile: JobProfile) -> None:
        self._profile = profile
        self._errors: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
        """By worker and layer, the logarithms of measured over profiled times."""
        self._seconds: list[float] = []
        self.done = False

    def observe(self, times: Mapping[str, Mapping[int, float]], seconds: float, local: bool) -> JobProfile | None:
        """Takes each worker's seconds per micro-batch in each of its layers. Returns a corrected profile, once."""
        if self.done:
            return None
        for worker, own in times.items():
            for index, taken in own.items():
                if taken > 0 and (profiled := self._profile.layers[index].seconds) > 0:
                    self._errors[worker][index].append(math.log(taken / profiled))
        # A stall only ever adds time. So here and below, the median of two steps is the shorter one and not their mean.
        self._seconds.append(seconds)
        self.done = (steps := len(self._seconds)) >= _STEPS and steps * statistics.median_low(self._seconds) >= _SECONDS
        if not (self.done and self._errors):
            return None
        factors = self._factors(1.0 if local else _BLAME_ON_LAYERS)
        layers = (layer.scaled(math.exp(factors[layer])) for layer in self._profile.layers)
        self._errors.clear()
        return msgspec.structs.replace(self._profile, layers=tuple(layers))

    def adopt(self, layer_seconds: Sequence[float]) -> JobProfile:
        """Takes an earlier coordinator's result, in place of a calibration that would discard the speeds again."""
        self.done = True
        pairs = zip(self._profile.layers, layer_seconds, strict=True)
        layers = (layer.scaled(seconds / layer.seconds) if layer.seconds else layer for layer, seconds in pairs)
        return msgspec.structs.replace(self._profile, layers=tuple(layers))

    def _factors(self, blame_on_layers: float) -> dict[LayerProfile, float]:
        """The logarithm of each layer's correction, after the slowness of the worker that measured it is taken out.

        Layers with equal profiles stay equal. If several groups hold such a layer, it shows how fast their hosts are.
        """
        seen = {
            worker: [(self._profile.layers[index], statistics.median_low(errors)) for index, errors in own.items()]
            for worker, own in self._errors.items()
        }
        holders = defaultdict(set)
        for worker, own in seen.items():
            for layer, _ in own:
                holders[layer].add(frozenset(self._errors[worker]))
        raw = _medians([pair for own in seen.values() for pair in own])
        usual = _weighted_mean([(layer, raw[layer]) for layer in self._profile.layers if layer in raw])
        corrected = []
        for own in seen.values():
            if shared := [(layer, error - raw[layer]) for layer, error in own if len(holders[layer]) > 1]:
                slowness = _weighted_mean(shared)
            else:
                slowness = (1 - blame_on_layers) * (_weighted_mean(own) - usual)
            corrected += [(layer, error - slowness) for layer, error in own]
        # A layer whose backward passes were all split has no time of its own, and must stay in proportion.
        return dict.fromkeys(self._profile.layers, usual) | _medians(corrected)


def _medians(pairs: list[tuple[LayerProfile, float]]) -> dict[LayerProfile, float]:
    errors = defaultdict(list)
    for layer, error in pairs:
        errors[layer].append(error)
    return {layer: statistics.median(own) for layer, own in errors.items()}


def _weighted_mean(pairs: list[tuple[LayerProfile, float]]) -> float:
    return statistics.fmean([error for _, error in pairs], [layer.seconds for layer, _ in pairs])
