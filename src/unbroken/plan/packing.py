"""Finds out whether workers of unequal memory can hold the model, one stage each, and what they lack if they cannot.

The order of the workers matters, since layers differ, and finding it is as hard as bin packing. The search adds one
stage at a time. Its state is the set of workers used so far, with every place in the model at which their stages can
end. Both are bit masks. Workers that are alike make no new states, so a pool with a few sizes is searched completely.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from heapq import nsmallest
from typing import NamedTuple

import numpy

from unbroken.plan.costs import Costs, Floats
from unbroken.plan.cuts import PLACES, spread_places

_NARROW, _MEDIUM, _WIDE = 8, 64, 1024
"""How many states a stage keeps. A thorough search tries each in turn, and is complete for any twelve workers."""
_SEARCHED_COMPLETELY = 12
_CACHED_STARTS = 512
_MIB = 1 << 20


class Pipeline(NamedTuple):
    cuts: tuple[int, ...]
    memories: tuple[int, ...]
    """Of the worker that holds each stage."""


class Shortfall(NamedTuple):
    """So many more `workers`, each with this much `memory`, would complete a pipeline."""

    workers: int
    memory: int


class Packing:
    def __init__(self, costs: Costs, lowest_limit: int, min_stages: int, max_stages: int) -> None:
        """`lowest_limit` is the lowest in-flight limit that the schedule can run with."""
        self._costs, self._limit, self._min_stages, self._max_stages = costs, lowest_limit, min_stages, max_stages
        self._layers = len(costs.bytes_at_cut) - 1
        self._spread = set(spread_places(costs.bytes_at_cut, max(PLACES, 2 * min_stages)))
        prefixes = costs.chunks_from(0)
        self._weight_before = numpy.pad(prefixes.state + prefixes.sums + prefixes.activations, (1, 0)).astype(
            numpy.int64
        )
        """By place, a measure of the layers before it. It adds up over stages, which their memory does not."""
        self._from_start = lru_cache(maxsize=_CACHED_STARTS)(self._memory_from_start)
        self._from_any = lru_cache(maxsize=256)(self._memory_from_any)
        self._thorough = lru_cache(maxsize=64)(self._search_thoroughly)

    def find(self, memories: Sequence[int]) -> Pipeline | None:
        """Some pipeline of workers with these `memories`, which need not use all of them."""
        # Any worker of a pipeline can be replaced by a larger one, so only the largest matter.
        return self._thorough(tuple(sorted(memories)[-self._max_stages :]))

    def find_quickly(self, memories: Sequence[int]) -> Pipeline | None:
        """A pipeline with a stage for each of these `memories`. It may miss one that fits only just."""
        return self._search(sorted(memories), len(memories), _NARROW)

    def find_shortest(self, memories: Sequence[int]) -> Pipeline | None:
        """Like `find`, but with the fewest stages that a quick search can do with."""
        if (found := self.find(memories)) is None:
            return None
        largest_first = sorted(memories, reverse=True)
        counts = range(self._min_stages, len(found.memories))
        shorter = (self.find_quickly(largest_first[:count]) for count in counts)
        return next(filter(None, shorter), found)

    def shortfall(self, memories: Sequence[int], usual: int) -> Shortfall:
        """What workers with these `memories` lack for a pipeline, in workers of the `usual` size if those can help."""
        counts, ample = range(1, self._max_stages + 1), 2 * int(self._from_start(0)[1:].max())

        def suffice(count: int, memory: int) -> bool:
            """Asked dozens of times, and only for advice. So among many workers it may miss a tight fit."""
            pool = sorted([*memories, *[memory] * count])[-self._max_stages :]
            is_small = len(pool) <= _SEARCHED_COMPLETELY
            return (self.find(pool) if is_small else self._search(pool, self._min_stages, _NARROW)) is not None

        def fewest(memory: int) -> int:
            return 1 + bisect_left(counts, True, key=lambda count: suffice(count, memory))

        count, unavoidable = fewest(usual), fewest(ample)
        if unavoidable < count <= self._max_stages:
            return Shortfall(count, usual)
        # Larger workers would be no fewer, or no number of the usual size is enough. So say the least that they need.
        enough = usual if count == unavoidable else ample
        sizes = range(_MIB, enough, _MIB)
        index = bisect_left(sizes, True, key=lambda size: suffice(unavoidable, size))
        return Shortfall(unavoidable, sizes[index] if index < len(sizes) else enough)

    def _search_thoroughly(self, memories: Sequence[int]) -> Pipeline | None:
        if not self._could_hold_the_state(memories):
            return None
        if found := self._search(memories, self._min_stages, _NARROW):
            return found
        capacities = self._capacities(memories) if self._layers <= _CACHED_STARTS else ()
        widths = (_MEDIUM, _WIDE) if len(memories) > _SEARCHED_COMPLETELY else (_WIDE,)
        return next(filter(None, (self._search(memories, self._min_stages, w, capacities) for w in widths)), None)

    def _capacities(self, memories: Sequence[int]) -> list[int]:
        """For each worker, the largest `_weight_before` of any stage that it could hold."""
        capacities = numpy.zeros(len(memories), numpy.int64)
        for start in range(self._layers):
            least_from = numpy.minimum.accumulate(self._from_start(start)[:start:-1])[::-1]
            stops = start + numpy.searchsorted(least_from, memories, side="right")
            numpy.maximum(capacities, self._weight_before[stops] - self._weight_before[start], out=capacities)
        return list(map(int, capacities))

    def _search(
        self, memories: Sequence[int], min_stages: int, width: int, capacities: Sequence[int] = ()
    ) -> Pipeline | None:
        """`memories` are in ascending order. `levels[n]` maps each set of n workers to where their stages can end.

        With `capacities`, a set is dropped as soon as the other workers could not hold the rest of the model.
        """
        if not self._could_hold_the_state(memories):
            return None
        levels, spent, unused = [{0: 1}], {0: 0}, {0: sum(capacities)}
        weight_after = (self._weight_before[-1] - self._weight_before).tolist()
        choices = lru_cache(maxsize=None)(lambda places: self._choices(places, memories))
        for stages in range(1, len(memories) + 1):
            level: dict[int, int] = defaultdict(int)
            for used, places in levels[-1].items():
                for smallest, stops in choices(places):
                    # Of the workers that reach these stops, the smallest unused one leaves the most for later stages.
                    taken = used >> smallest
                    worker = smallest + (~taken & (taken + 1)).bit_length() - 1
                    if worker >= len(memories):
                        continue
                    after = used | 1 << worker
                    if capacities:
                        unused[after] = unused[used] - capacities[worker]
                        if unused[after] < weight_after[stops.bit_length() - 1]:
                            continue
                    level[after] |= stops
                    spent[after] = spent[used] + memories[worker]
            whole = [used for used, places in level.items() if places >> self._layers]
            if whole and stages >= min_stages:
                return self._trace_back(levels, whole[0], memories)
            if not level:
                return None
            held = self._from_start(0)
            wasted = {used: spent[used] - held[places.bit_length() - 1] for used, places in level.items()}
            levels.append({used: level[used] for used in nsmallest(width, level, key=wasted.__getitem__)})
        return None

    def _could_hold_the_state(self, memories: Sequence[int]) -> bool:
        """Saves the search where the answer is plain, as it is while the first hosts of a large run arrive."""
        whole, footprint = self._costs.chunk(0, self._layers), self._costs.worker_memory([])
        return sum(max(memory - footprint, 0) for memory in memories) >= whole.state + whole.sums

    def _choices(self, places: int, memories: Sequence[int]) -> list[tuple[int, int]]:
        """For a stage that starts at any of these `places`: the smallest worker for each set of stops, and that set."""
        needs = self._from_any(places)
        smallest = numpy.unique(numpy.searchsorted(memories, needs)).tolist()
        return [(worker, _mask(needs <= memories[worker])) for worker in smallest if worker < len(memories)]

    def _trace_back(self, levels: Sequence[dict[int, int]], used: int, memories: Sequence[int]) -> Pipeline:
        cuts, order = [self._layers], []
        for level in reversed(levels):
            worker, start = next(
                (worker, start)
                for worker in _bits(used)
                for start in self._starts(level.get(used ^ 1 << worker, 0))
                if self._from_start(start)[cuts[-1]] <= memories[worker]
            )
            used ^= 1 << worker
            cuts.append(start)
            order.append(memories[worker])
        return Pipeline(tuple(reversed(cuts)), tuple(reversed(order)))

    def _starts(self, places: int) -> Iterator[int]:
        """The `places` that are worth starting a stage at. In a model that is not deep, that is all of them.

        A stage had best start as late as it can, unless an earlier start gives it a smaller input, or leaves layers
        for the stages that --stages asks for.
        """
        smallest_input = numpy.inf
        for place in _bits(places & ~(1 << self._layers)):
            size = self._costs.bytes_at_cut[place]
            if size < smallest_input or place in self._spread:
                smallest_input = min(smallest_input, size)
                yield place

    def _memory_from_any(self, places: int) -> Floats:
        """For each stop, the least memory of a stage that ends there and starts at one of these `places`."""
        least = numpy.full(self._layers + 1, numpy.inf)
        for start in self._starts(places):
            numpy.minimum(least, self._from_start(start), out=least)
        return least

    def _memory_from_start(self, start: int) -> Floats:
        needs = self._costs.memory(self._costs.chunks_from(start), self._limit, self._limit == 1)
        return numpy.concatenate([numpy.full(start + 1, numpy.inf), needs])


def _mask(flags: numpy.typing.NDArray[numpy.bool]) -> int:
    return int.from_bytes(numpy.packbits(flags, bitorder="little").tobytes(), "little")


def _bits(mask: int) -> Iterator[int]:
    """The positions of the set bits, from the highest down."""
    while mask:
        highest = mask.bit_length() - 1
        mask ^= 1 << highest
        yield highest
