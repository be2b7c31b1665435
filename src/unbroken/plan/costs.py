"""The time and memory that a stretch of layers costs one worker."""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy
from numpy.typing import NDArray

from unbroken.exact.facts import Facts
from unbroken.plan.errands import mates_of
from unbroken.plan.layout import Layout

Table = NDArray[numpy.float64]
"""Indexed by [start, stop] of a stretch of layers."""

_ACTIVATION_SLACK = 1.25
"""For fragmentation, and for micro-batches larger than the one that was measured."""
_BUFFERS = 80 << 20
"""The most that messages in flight, a shard being written and holes in the heap take."""
_MUCH_DEFERRED = 0.2
"""On one machine, waits are short, and splitting pays only for layers that defer this share of a backward pass."""
_SMALL_SUM = 2 << 20
"""Up to this size, a part's sum costs mostly by its number of tensors and letters. Further bytes are cheaper."""


def halt_seconds(workers: int) -> float:
    """What a new layout costs. It took about 0.5 s on 64 hosts, 1.6 on 512 and 1.9 on 1,000."""
    return 0.5 * math.sqrt(max(workers / 64, 1))


class Allowance(NamedTuple):
    """What a worker does with the memory that its stage leaves."""

    repairs: bool
    errands: int
    """How many it may take from each mate in a step."""
    room: int
    """Bytes still to spare."""


class Costs:
    def __init__(self, facts: Facts) -> None:
        self._facts, layers = facts, facts.layers
        self.seconds = _sums([layer.seconds for layer in layers])
        self.forward = _sums([layer.forward for layer in layers])
        self.deferrable = _sums([layer.deferrable for layer in layers])
        self.much_deferrable = _sums([x.deferrable * (x.deferrable > _MUCH_DEFERRED * x.backward) for x in layers])
        self.activations = _sums([layer.activations * _ACTIVATION_SLACK for layer in layers])
        """For each micro-batch in a window."""
        self._outputs = [0, *(layer.output for layer in layers)]
        self.state = _sums([layer.cost.state for layer in layers])
        self.sums = _sums([layer.cost.sum for layer in layers])
        self.bulk = _sums([max(layer.cost.sum - _SMALL_SUM, 0) for layer in layers])
        """The cheaper bytes of the sums."""
        scratch = [2 * layer.cost.gradient + layer.activations / 2 for layer in layers]
        for tie in facts.ties:
            held = _sums([index in tie.layers for index in range(len(layers))]) > 0
            self.state += held * tie.cost.state
            self.sums += held * tie.cost.sum
            self.bulk += held * max(tie.cost.sum - _SMALL_SUM, 0)
            for index in tie.layers:
                scratch[index] += 2 * tie.cost.gradient
        self._footprint, self._scratch = facts.footprint, _maxima(scratch)
        self._rows = numpy.stack([self.state + self.sums, self.activations, self._scratch, self.sums], axis=-1).tolist()

    def memory(self, window: int) -> Table:
        """`worker_memory` of every single span."""
        held: Table = self.state + self.sums + window * self.activations
        return held + self._footprint + self._scratch + numpy.minimum(2 * self.sums, _BUFFERS)

    def worker_memory(self, spans: Iterable[tuple[int, int, int]]) -> float:
        """The least that a worker needs for some spans, each a start, a stop and a window."""
        total = scratch = sums = 0.0
        for start, stop, window in spans:
            held, activations, own_scratch, own_sums = self._rows[start][stop]
            total, scratch, sums = total + held + window * activations, max(scratch, own_scratch), sums + own_sums
        return self._footprint + total + scratch + min(2 * sums, _BUFFERS)

    def stage_memory(self, layout: Layout, stage: int) -> int:
        """What a worker of this stage needs. With more, it also keeps copies for saves and repairs in memory."""
        quota = max(layout.quotas[stage])
        return int(
            self.worker_memory((s.start, s.stop, min(s.in_flight, quota)) for s in layout.spans if s.stage == stage)
        )

    def loading_memory(self, held: Iterable[str], missing: Collection[str]) -> int:
        """All state may have come before any is loaded, beside the weights as built and two copies of one part."""
        size = self._facts.state_bytes
        largest = max(size([part]) for part in missing)
        return self._footprint + _BUFFERS + size(held) + 3 * size(missing) // 2 + 2 * largest

    def stage_activations(self, layout: Layout, stage: int) -> int:
        """Those of the stage's full windows, with no slack."""
        quota, spans = min(layout.quotas[stage]), (span for span in layout.spans if span.stage == stage)
        return int(sum(min(s.in_flight, quota) * self.activations[s.start, s.stop] for s in spans) / _ACTIVATION_SLACK)

    def repair_memory(self, layout: Layout, stage: int) -> int:
        """What it takes to repair a step: all that was sent, totals apart from sums, and windows filled twice."""
        quota, total = max(layout.quotas[stage]), 0.0
        for span in (span for span in layout.spans if span.stage == stage):
            ends = span.start, span.stop
            sent = self._outputs[span.stop] + self._outputs[span.start]
            total += quota * sent + self.sums[ends] / 2 + min(span.window, quota) * self.activations[ends]
        return int(total)

    def allowance(self, layout: Layout, stage: int, memory: int, repairs: bool) -> Allowance:
        room, spans = memory - self.stage_memory(layout, stage), [s for s in layout.spans if s.stage == stage]
        repairs = repairs and room >= self.repair_memory(layout, stage)
        room -= repairs * self.repair_memory(layout, stage)
        # One errand runs at a time. Of each other, the letters are held: before it runs, or for a repair after.
        running = int(max(self.activations[span.start, span.stop] for span in spans))
        letters = max(self._outputs[span.start] + self._outputs[span.stop] for span in spans)
        letters = letters * len(mates_of(layout, layout.pools[stage][0])) + 1  # Nobody has more mates than the first.
        errands = min(max(room - running, 0) // 2 // letters, max(layout.quotas[stage]))
        return Allowance(repairs, errands, room - (running + errands * letters if errands else 0))


def _sums(values: list[float] | list[int] | list[bool]) -> Table:
    running = numpy.concatenate([[0.0], numpy.cumsum(values, dtype=numpy.float64)])
    table: Table = running[None, :] - running[:, None]
    return table


def _maxima(values: list[float]) -> Table:
    table = numpy.zeros((len(values) + 1, len(values) + 1))
    for start in range(len(values)):
        table[start, start + 1 :] = numpy.maximum.accumulate(values[start:])
    return table
