"""The time and the memory that any range of consecutive layers costs one worker. Sizes are in bytes."""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import Generic, NamedTuple, TypeVar

import numpy
from numpy.typing import NDArray

from unbroken.plan.layout import Layout
from unbroken.plan.schedule import TRAITS
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile

Floats = NDArray[numpy.float64]
Amount = TypeVar("Amount", float, Floats)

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
_CACHED_CHUNKS = 8192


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
    """Whether the worker keeps the tensors that it has sent, to resume a step after another worker has failed."""
    keeps_sums: bool
    """Whether the all-reduce's result gets a buffer of its own. Otherwise no repair is possible once that has begun."""
    repair_bytes: int
    """For both."""
    offloads: int
    """How many offloaded micro-batches the worker may accept in a step."""
    free_bytes: int


class ChunkCost(NamedTuple, Generic[Amount]):
    """The totals over the layers of one model chunk. With arrays for its fields, it describes many chunks at once."""

    state: Amount
    sums: Amount
    """The gradient accumulators."""
    bulk: Amount
    """The part of `sums` that is in large tensors, and so cheaper by the byte."""
    seconds: Amount
    """For one micro-batch, as are the next five fields."""
    forward: Amount
    deferrable: Amount
    worth_deferring_locally: Amount
    activations: Amount
    recorded: Amount
    """A spot check's copies of each layer's input and of its output's gradient."""
    scratch: Amount
    """The most that any one layer needs for a moment."""
    largest: Amount
    """The largest single activation."""
    load: Amount
    """What loading a micro-batch holds at once, before that micro-batch has any activations."""
    input: Amount
    output: Amount


class Costs:
    """A job's profile, summed over ranges of layers on demand, and the memory model built on those sums.

    Building it takes time in proportion to the number of layers, and so does the first question about any range.
    """

    def __init__(self, profile: JobProfile) -> None:
        self._profile, self._footprint, layers = profile, profile.footprint, profile.layers
        self.bytes_at_cut = [0, *(layer.output for layer in layers)]
        """The size of each layer's input, followed by that of the last layer's output."""
        additive = [_additive(layer, self.bytes_at_cut[index]) for index, layer in enumerate(layers)]
        self._prefix_sums = numpy.pad(numpy.array(additive).T, ((0, 0), (1, 0))).cumsum(axis=1)
        scratch = [_scratch(layer.cost, layer.recomputed or layer.activations) + layer.recomputed for layer in layers]
        uses = []
        for tie in profile.ties:
            for previous, index in pairwise([-1, *sorted(tie.layers)]):
                scratch[index] += _scratch(tie.cost, 0)
                uses.append((previous, index, *held_bytes(tie.cost)))
        self._tie_uses = numpy.array(uses, dtype=numpy.int64).reshape(-1, 5).T
        """For each use of a tied weight: the layer of its previous use, the layer of this use, and `held_bytes`."""
        largest = [max(*self.bytes_at_cut[index : index + 2], layer.largest) for index, layer in enumerate(layers)]
        loads = [layer.load * _ACTIVATION_MARGIN for layer in layers]
        self._peaks, self._cuts = numpy.array([scratch, largest, loads]), numpy.array(self.bytes_at_cut)
        self.chunk = lru_cache(maxsize=_CACHED_CHUNKS)(self._chunk)
        self.cached_memory = lru_cache(maxsize=4 * _CACHED_CHUNKS)(self.worker_memory)
        """`worker_memory` for a tuple of chunks. A search asks about the same few again and again."""
        self._state_bytes = {name: profile.state_bytes([name]) for name in profile.layer_states()}
        self._copies_in = lru_cache(maxsize=_CACHED_CHUNKS)(lambda cost, lockstep: float(_copies(cost, lockstep)))

    def _chunk(self, start: int, stop: int) -> ChunkCost[float]:
        return ChunkCost(*self._totals(start, numpy.array([stop]))[:, 0].tolist())

    def chunks_from(self, start: int) -> ChunkCost[Floats]:
        """All chunks that begin with this layer, from the shortest to the one that ends with the model."""
        return ChunkCost(*self._totals(start, numpy.arange(start + 1, len(self._cuts))))

    def chunks_between(self, cuts: Sequence[int]) -> ChunkCost[Floats]:
        """Tables whose entry `[i, j]` is for the chunk from `cuts[i]` to `cuts[j]`. It is 0 unless `i < j`."""
        tables, stops = numpy.zeros((len(ChunkCost._fields), len(cuts), len(cuts))), numpy.array(cuts)
        for row, start in enumerate(cuts[:-1]):
            tables[:, row, row + 1 :] = self._totals(start, stops[row + 1 :])
        return ChunkCost(*tables)

    def _totals(self, start: int, stops: NDArray[numpy.int64]) -> Floats:
        """A row for each field of `ChunkCost`, and a column for each of the ascending `stops`."""
        sums = self._prefix_sums[:, stops] - self._prefix_sums[:, start, None]
        if self._profile.ties:  # A tied weight counts once, at its first use within the chunk.
            previous, layers, *held = self._tie_uses
            first = (previous < start) & (start <= layers)
            for row, sizes in enumerate(held):
                sums[row] += numpy.bincount(layers[first], sizes[first], stops[-1]).cumsum()[stops - 1]
        peaks = numpy.maximum.accumulate(self._peaks[:, start : stops[-1]], axis=1)[:, stops - start - 1]
        return numpy.vstack([sums, peaks, numpy.full(len(stops), self._cuts[start]), self._cuts[stops]])

    def sums_by_stages(self, cuts: Sequence[int], chunk_stages: Sequence[int]) -> dict[frozenset[int], float]:
        """The bytes of gradient sums that each set of stages all-reduces. Only a tied weight is in several stages."""
        sums: dict[frozenset[int], float] = defaultdict(float)
        for stage, ends in zip(chunk_stages, pairwise(cuts), strict=True):
            sums[frozenset([stage])] += self.chunk(*ends).sums
        for tie in self._profile.ties:
            stages = [chunk_stages[chunk] for chunk in {bisect(cuts, layer) - 1 for layer in tie.layers}]
            for stage in stages:
                sums[frozenset([stage])] -= tie.cost.sum
            sums[frozenset(stages)] += tie.cost.sum
        return sums

    def worker_memory(self, chunks: Iterable[tuple[int, int, int]], lockstep: bool = False) -> float:
        """The least memory that a worker needs for these chunks, each given as (start, stop, in-flight limit).

        The margins usually cover the copies of single activations. If those are large, they count `itemised`.
        """
        total = usual = itemised = scratch = sums = copies = 0.0
        for start, stop, limit in chunks:
            cost = self.chunk(start, stop)
            total, sums = total + (cost.state + cost.sums), sums + cost.sums
            usual, itemised = usual + limit * cost.activations, itemised + limit * _with_messages(cost) + cost.recorded
            scratch = max(scratch, cost.scratch, cost.load - cost.activations)
            copies = max(copies, self._copies_in(cost, lockstep))
        usual += scratch + min(2 * sums, _BUFFER_BYTES)
        return self._footprint + total + max(usual, itemised + copies)

    def memory(self, chunks: ChunkCost[Floats], in_flight_limit: int, lockstep: bool) -> Floats:
        """`worker_memory` for each of these chunks by itself."""
        scratch = numpy.maximum(chunks.scratch, chunks.load - chunks.activations)
        usual = in_flight_limit * chunks.activations + (scratch + numpy.minimum(2 * chunks.sums, _BUFFER_BYTES))
        itemised = in_flight_limit * _with_messages(chunks) + chunks.recorded + _copies(chunks, lockstep)
        total: Floats = self._footprint + (chunks.state + chunks.sums) + numpy.maximum(usual, itemised)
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
        total = sum(min(c.max_in_memory, quota) * self.chunk(c.start, c.stop).activations for c in chunks)
        return int(total / _ACTIVATION_MARGIN)

    def loading_memory(self, held: Iterable[str], missing: Collection[str]) -> int:
        """The peak memory of a worker that keeps the `held` layer states while it receives the `missing` ones.

        It allows for two copies of one layer state, and for builders' temporaries that the heap keeps.
        """
        kept, received = (list(map(self._state_bytes.__getitem__, names)) for names in (held, missing))
        return self._footprint + _BUFFER_BYTES + sum(kept) + 3 * sum(received) // 2 + 2 * max(received, default=0)

    def must_free(self, layout: Layout, worker: str, sent: Collection[str], memory: int) -> bool:
        """Whether a worker lacks the room for its place in a new layout beside the layer states that it has `sent`."""
        if worker not in layout.workers:
            return False
        needed = self._profile.layer_states(layout.layers_held_by(worker))
        if not (surplus := [name for name in sent if name not in needed]):
            return False
        for_own_stage = memory - self.witness_memory(layout, worker)
        free = self.memory_budget(layout, layout.stage_of(worker), for_own_stage, repairs=True).free_bytes
        return self._profile.state_bytes(surplus) > free or self.loading_memory(surplus, needed) > memory

    def witness_memory(self, layout: Layout, worker: str) -> int:
        """What a worker needs for the stages that it witnesses: their state, sums, totals and update."""
        stages = layout.stages_witnessed_by(worker)
        costs = [self.chunk(chunk.start, chunk.stop) for chunk in layout.chunks if chunk.stage in stages]
        return int(sum(cost.state + 1.5 * cost.sums + cost.scratch for cost in costs))

    def can_witness(self, layout: Layout, worker: str, memory: int) -> bool:
        """Whether the stages that a worker witnesses fit into the memory that its own stage leaves free."""
        free = self.memory_budget(layout, layout.stage_of(worker), memory, repairs=True).free_bytes
        needed = self._profile.layer_states(layout.layers_held_by(worker))
        return self.witness_memory(layout, worker) <= free and self.loading_memory((), needed) <= memory

    def _repair_memory(self, layout: Layout, stage: int) -> tuple[int, int]:
        """The bytes for `MemoryBudget.repairs` and `keeps_sums`. GPipe also has the lost micro-batches in flight."""
        quota, passes, totals = max(layout.quotas[stage]), 0.0, 0.0
        for chunk in layout.chunks_of(stage):
            cost = self.chunk(chunk.start, chunk.stop)
            passes += quota * (cost.input + cost.output)
            totals += cost.sums / 2
            if TRAITS[layout.schedule].forwards_first:
                passes += min(chunk.in_flight_limit, quota) * cost.activations
        return int(passes), int(totals)

    def memory_budget(self, layout: Layout, stage: int, memory: int, repairs: bool, sums: bool = True) -> MemoryBudget:
        """Spends a worker's spare `memory` on `repairs` and then on their `sums`, if wanted, and last on offloading."""
        free = memory - self._stage_memory(layout, stage, lockstep=False)  # Both would break the lockstep.
        free, chunks = max(free, min(memory - self.stage_memory(layout, stage), 0)), layout.chunks_of(stage)
        for_passes, for_totals = self._repair_memory(layout, stage)
        repairs = repairs and free >= for_passes
        sums = sums and repairs and free >= for_passes + for_totals
        repair_bytes = repairs * for_passes + sums * for_totals
        free -= repair_bytes
        # One offloaded micro-batch runs at a time. The others hold their messages: before running, or for a repair.
        running = int(max(self.chunk(chunk.start, chunk.stop).activations for chunk in chunks))
        messages = max(self.bytes_at_cut[chunk.start] + self.bytes_at_cut[chunk.stop] for chunk in chunks) + 1
        offloads = min(max(free - running, 0) // 2 // messages, max(layout.quotas[stage]))
        free -= running + offloads * messages if offloads else 0
        return MemoryBudget(repairs, sums, repair_bytes, offloads, free)


def _scratch(cost: Cost, activations: int) -> float:
    """What a layer needs for a moment, in its backward pass or in its update."""
    return cost.gradient + max(cost.gradient + activations / 2, cost.update)


def held_bytes(cost: Cost) -> tuple[int, int, int]:
    """A layer state's share of the first three fields of `ChunkCost`."""
    return cost.state, cost.sum, max(cost.sum - _SMALL_ACCUMULATOR_BYTES, 0)


def _additive(layer: LayerProfile, input_bytes: int) -> tuple[float, ...]:
    """A layer's share of the fields of `ChunkCost` up to `recorded`."""
    locally = layer.deferrable * (layer.deferrable > _MIN_LOCAL_DEFERRABLE_SHARE * layer.backward)
    times = layer.seconds, layer.forward, layer.deferrable, locally
    return *held_bytes(layer.cost), *times, layer.activations * _ACTIVATION_MARGIN, input_bytes + layer.output


def _with_messages(cost: ChunkCost[Amount]) -> Amount:
    """For each micro-batch in flight: its bare activations, and the chunk's input and its output's gradient."""
    return cost.activations / _ACTIVATION_MARGIN + cost.input + cost.output


def _copies(cost: ChunkCost[Amount], lockstep: bool) -> Floats:
    """What the pass that is running adds: its load, or copies of one activation within the chunk or at its ends."""
    most = numpy.maximum(2 * cost.largest, _COPIES_IN_THE_HEAP * numpy.minimum(cost.largest, _LARGEST_IN_THE_HEAP))
    most = numpy.maximum(most, cost.load - cost.activations / _ACTIVATION_MARGIN)
    for size in (cost.input, cost.output):
        in_lockstep = numpy.where(size < _LARGEST_IN_THE_HEAP, _COPIES_IN_LOCKSTEP_IN_THE_HEAP, _COPIES_IN_LOCKSTEP)
        most = numpy.maximum(most, size * (in_lockstep if lockstep else _COPIES_AT_A_CUT))
    return numpy.asarray(most)
