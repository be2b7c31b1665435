"""The time and the memory that any range of consecutive layers costs one worker. Sizes are in bytes."""

import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy
from numpy.typing import NDArray

from unbroken.plan.layout import Layout
from unbroken.plan.offload import offload_peers
from unbroken.preflight.profile import Cost, JobProfile

Table = NDArray[numpy.float64]
"""`table[start, stop]` is the value for the layers in `range(start, stop)`."""

_ACTIVATION_MARGIN = 1.25
"""Allows for fragmentation, and for micro-batches larger than the one that was profiled."""
_BUFFER_BYTES = 80 << 20
"""Upper bound on the memory of messages in flight, a checkpoint shard being written, and holes in the heap."""
_COPIES_AT_A_CUT = 10
"""Of a tensor between two chunks, as measured: the frames that arrive, the copies to send, and gradients under way."""
_COPIES_IN_LOCKSTEP, _COPIES_IN_LOCKSTEP_IN_THE_HEAP = 5, 7
"""The same if no messages can pile up: see `is_lockstep`. Three and five were measured, and one more may be waiting."""
_COPIES_IN_THE_HEAP, _LARGEST_IN_THE_HEAP = 5, 32 << 20
"""Any other activation has two gradients at once. If malloc does not map it, it also leaves holes, as measured."""
_MIN_LOCAL_DEFERRABLE_SHARE = 0.2
"""On one machine waits are short, so splitting pays only for layers that can defer this share of a backward pass."""
_SMALL_ACCUMULATOR_BYTES = 2 << 20
"""Up to this size an accumulator's cost depends mostly on its tensors and messages. Further bytes are cheaper."""


def quiesce_seconds(workers: int) -> float:
    """How long training pauses for a new layout. Measured: about 0.5 s on 64 hosts, 1.6 s on 512 and 1.9 s on 1,000."""
    return 0.5 * math.sqrt(max(workers / 64, 1))


def is_lockstep(limits: Sequence[int], group_sizes: Sequence[int]) -> bool:
    """Whether each worker has one micro-batch in flight, and two senders at most. `limits` has one for each chunk."""
    return len(limits) == len(group_sizes) and max(limits) == 1 and max(group_sizes) <= 2 * min(group_sizes)


def runs_in_lockstep(layout: Layout) -> bool:
    return is_lockstep([chunk.max_in_memory for chunk in layout.chunks], [*map(len, layout.dp_groups)])


class MemoryBudget(NamedTuple):
    """How a worker uses the memory that is left after its stage's needs."""

    repairs: bool
    """Whether the worker keeps what it needs to resume a step after another worker has failed."""
    offloads: int
    """How many offloaded micro-batches the worker may accept from each peer replica in a step."""
    free_bytes: int


class Costs:
    """Tables of a job's profile, summed over every range of layers, and the memory model built on them."""

    def __init__(self, profile: JobProfile) -> None:
        self._profile, layers = profile, profile.layers
        # Seconds for one micro-batch.
        self.seconds = _range_sums(layer.seconds for layer in layers)
        self.forward = _range_sums(layer.forward for layer in layers)
        self.deferrable = _range_sums(layer.deferrable for layer in layers)
        self.worth_deferring_locally = _range_sums(
            layer.deferrable * (layer.deferrable > _MIN_LOCAL_DEFERRABLE_SHARE * layer.backward) for layer in layers
        )
        self.activations = _range_sums(layer.activations * _ACTIVATION_MARGIN for layer in layers)
        """For each micro-batch in flight."""
        self.state = _range_sums(layer.cost.state for layer in layers)
        self.sums = _range_sums(layer.cost.sum for layer in layers)
        """The gradient accumulators."""
        self.bulk = _range_sums(max(layer.cost.sum - _SMALL_ACCUMULATOR_BYTES, 0) for layer in layers)
        """The part of `sums` that is in large tensors, and so cheaper by the byte."""
        scratch = [_scratch(layer.cost, layer.activations) for layer in layers]
        for tie in profile.ties:
            holds_tie = _range_sums(index in tie.layers for index in range(len(layers))) > 0
            self.state += holds_tie * tie.cost.state
            self.sums += holds_tie * tie.cost.sum
            self.bulk += holds_tie * max(tie.cost.sum - _SMALL_ACCUMULATOR_BYTES, 0)
            for index in tie.layers:
                scratch[index] += _scratch(tie.cost, 0)
        self._footprint, self._scratch = profile.footprint, _range_maxima(scratch)
        self._bytes_at_cut = [0, *(layer.output for layer in layers)]
        cuts = numpy.array(self._bytes_at_cut, dtype=numpy.float64)
        self._with_messages = self.activations / _ACTIVATION_MARGIN + cuts[:, None] + cuts[None, :]
        """For each micro-batch in flight: its bare activations, and the chunk's input and its output's gradient."""
        self._recorded = _range_sums(cuts[:-1] + cuts[1:])
        """A spot check's copies of each layer's input and of its output's gradient."""
        largest = _range_maxima([max(*cuts[i : i + 2], layer.largest) for i, layer in enumerate(layers)])
        within = numpy.maximum(2 * largest, _COPIES_IN_THE_HEAP * numpy.minimum(largest, _LARGEST_IN_THE_HEAP))
        fewer = cuts * numpy.where(cuts < _LARGEST_IN_THE_HEAP, _COPIES_IN_LOCKSTEP_IN_THE_HEAP, _COPIES_IN_LOCKSTEP)
        self._copies = [numpy.maximum(within, numpy.maximum.outer(at, at)) for at in (_COPIES_AT_A_CUT * cuts, fewer)]
        """What the pass that is running adds: in general, and in lockstep."""
        tables = [self.state + self.sums, self.activations, self._scratch, self.sums]
        self._rows = numpy.stack([*tables, self._with_messages, self._recorded, *self._copies], axis=-1).tolist()

    def worker_memory(self, chunks: Iterable[tuple[int, int, int]], lockstep: bool = False) -> float:
        """The least memory that a worker needs for these chunks, each given as (start, stop, in-flight limit).

        The margins usually cover the copies of single activations. If those are large, they count `itemised`.
        """
        total = usual = itemised = scratch = sums = copies = 0.0
        for start, stop, limit in chunks:
            persistent, activations, own_scratch, own_sums, with_messages, recorded, *in_pass = self._rows[start][stop]
            total, sums = total + persistent, sums + own_sums
            usual, itemised = usual + limit * activations, itemised + limit * with_messages + recorded
            scratch, copies = max(scratch, own_scratch), max(copies, in_pass[lockstep])
        usual += scratch + min(2 * sums, _BUFFER_BYTES)
        return self._footprint + total + max(usual, itemised + copies)

    def memory(self, in_flight_limit: int, lockstep: bool = False) -> Table:
        """`worker_memory` for every possible single chunk."""
        usual = in_flight_limit * self.activations + (self._scratch + numpy.minimum(2 * self.sums, _BUFFER_BYTES))
        itemised = in_flight_limit * self._with_messages + self._recorded + self._copies[lockstep]
        total: Table = self._footprint + (self.state + self.sums) + numpy.maximum(usual, itemised)
        return total

    def stage_memory(self, layout: Layout, stage: int) -> int:
        """The least memory for a worker of this stage. With more, it also keeps copies for checkpoints and repairs."""
        return self._stage_memory(layout, stage, runs_in_lockstep(layout))

    def _stage_memory(self, layout: Layout, stage: int, lockstep: bool) -> int:
        quota, chunks = max(layout.quotas[stage]), layout.chunks_of(stage)
        return int(self.worker_memory(((c.start, c.stop, min(c.max_in_memory, quota)) for c in chunks), lockstep))

    def stage_activations(self, layout: Layout, stage: int) -> int:
        """The activations of a stage that has reached its in-flight limits, without the safety margin."""
        quota, chunks = min(layout.quotas[stage]), layout.chunks_of(stage)
        total = sum(min(chunk.max_in_memory, quota) * self.activations[chunk.start, chunk.stop] for chunk in chunks)
        return int(total / _ACTIVATION_MARGIN)

    def loading_memory(self, held: Iterable[str], missing: Collection[str]) -> int:
        """The peak memory of a worker that keeps the `held` layer states while it receives the `missing` ones.

        It allows for two copies of one layer state, and for builders' temporaries that the heap keeps.
        """
        size = self._profile.state_bytes
        largest = max((size([name]) for name in missing), default=0)
        return self._footprint + _BUFFER_BYTES + size(held) + 3 * size(missing) // 2 + 2 * largest

    def must_free(self, layout: Layout, worker: str, sent: Collection[str], memory: int) -> bool:
        """Whether a worker lacks the room for its place in a new layout beside the layer states that it has `sent`."""
        if worker not in layout.workers:
            return False
        needed = self._profile.layer_states(layout.layers_of(stage := layout.stage_of(worker)))
        if not (surplus := [name for name in sent if name not in needed]):
            return False
        free = self.memory_budget(layout, stage, memory, repairs=True).free_bytes
        return self._profile.state_bytes(surplus) > free or self.loading_memory(surplus, needed) > memory

    def repair_memory(self, layout: Layout, stage: int) -> int:
        """The extra memory that lets a step be resumed after a failure.

        It holds every tensor sent, the all-reduce's result apart from the local sums, and twice as much in flight.
        """
        quota, total = max(layout.quotas[stage]), 0.0
        for chunk in layout.chunks_of(stage):
            ends = chunk.start, chunk.stop
            sent = self._bytes_at_cut[chunk.start] + self._bytes_at_cut[chunk.stop]
            total += quota * sent + self.sums[ends] / 2 + min(chunk.in_flight_limit, quota) * self.activations[ends]
        return int(total)

    def memory_budget(self, layout: Layout, stage: int, memory: int, repairs: bool) -> MemoryBudget:
        """Spends a worker's spare `memory` first on `repairs`, if they are wanted, and then on offloading."""
        free = memory - self._stage_memory(layout, stage, lockstep=False)  # Both would break the lockstep.
        free, chunks = max(free, min(memory - self.stage_memory(layout, stage), 0)), layout.chunks_of(stage)
        repairs = repairs and free >= self.repair_memory(layout, stage)
        free -= repairs * self.repair_memory(layout, stage)
        # One offloaded micro-batch runs at a time. The others hold their messages: before running, or for a repair.
        running = int(max(self.activations[chunk.start, chunk.stop] for chunk in chunks))
        most_peers = len(offload_peers(layout, layout.dp_groups[stage][0]))  # No rank has more than rank 0.
        messages = most_peers * max(self._bytes_at_cut[c.start] + self._bytes_at_cut[c.stop] for c in chunks) + 1
        offloads = min(max(free - running, 0) // 2 // messages, max(layout.quotas[stage]))
        return MemoryBudget(repairs, offloads, free - (running + offloads * messages if offloads else 0))


def _scratch(cost: Cost, activations: int) -> float:
    """What a layer needs for a moment, in its backward pass or in its update."""
    return cost.gradient + max(cost.gradient + activations / 2, cost.update)


def _range_sums(values: Iterable[float]) -> Table:
    prefix = numpy.cumsum([0.0, *values], dtype=numpy.float64)
    table: Table = prefix[None, :] - prefix[:, None]
    return table


def _range_maxima(values: list[float]) -> Table:
    table = numpy.zeros((len(values) + 1, len(values) + 1))
    for start in range(len(values)):
        table[start, start + 1 :] = numpy.maximum.accumulate(values[start:])
    return table
