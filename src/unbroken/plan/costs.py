"""The time and memory that a stretch of layers costs one worker."""

import numpy
from numpy.typing import NDArray

from unbroken.exact.facts import Facts
from unbroken.plan.layout import Layout

Table = NDArray[numpy.float64]
"""Indexed by [start, stop] of a stretch of layers."""

_ACTIVATION_SLACK = 1.25
"""For fragmentation, and for micro-batches larger than the one that was measured."""
_BUFFERS = 80 << 20
"""The most that messages in flight, a shard being written and holes in the heap take."""


class Costs:
    def __init__(self, facts: Facts) -> None:
        layers = facts.layers
        self.seconds = _sums([layer.seconds for layer in layers])
        self.activations = _sums([layer.activations * _ACTIVATION_SLACK for layer in layers])
        """For each micro-batch in a window."""
        self.state = _sums([layer.cost.state for layer in layers])
        self.sums = _sums([layer.cost.sum for layer in layers])
        scratch = [2 * layer.cost.gradient + layer.activations / 2 for layer in layers]
        for tie in facts.ties:
            held = _sums([index in tie.layers for index in range(len(layers))]) > 0
            self.state += held * tie.cost.state
            self.sums += held * tie.cost.sum
            for index in tie.layers:
                scratch[index] += 2 * tie.cost.gradient
        self._fixed = facts.footprint + self.state + self.sums + _maxima(scratch)
        self._fixed += numpy.minimum(2 * self.sums, _BUFFERS)

    def memory(self, window: int) -> Table:
        return self._fixed + window * self.activations

    def stage_memory(self, layout: Layout, stage: int) -> int:
        """What a worker of this stage is expected to use, before any copy for a save."""
        span = layout.spans[stage]
        return int(self.memory(min(span.window, max(layout.quotas[stage])))[span.start, span.stop])


def _sums(values: list[float] | list[int] | list[bool]) -> Table:
    running = numpy.concatenate([[0.0], numpy.cumsum(values, dtype=numpy.float64)])
    table: Table = running[None, :] - running[:, None]
    return table


def _maxima(values: list[float]) -> Table:
    table = numpy.zeros((len(values) + 1, len(values) + 1))
    for start in range(len(values)):
        table[start, start + 1 :] = numpy.maximum.accumulate(values[start:])
    return table
