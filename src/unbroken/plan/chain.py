"""Cuts a pipeline for a large pool of unequal workers, from its last stage to its first.

A worker holds activations for as long as the later stages take. So the last stages need the least memory, and get the
smallest workers. Going backwards, the workers behind each stage are known, and with them its in-flight limit. Each
stage takes as many layers as fit its smallest worker, and as many workers as those layers need to keep the pace.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from itertools import accumulate
from operator import attrgetter
from typing import NamedTuple

from unbroken.plan.budget import Budget
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs

Limit = Callable[[float, int], int]
"""A stage's in-flight limit, given how many later workers each of its workers has to feed, and its group's size."""

_TRIALS = 6
_ENOUGH_REPLICAS = 6
_LONGEST_FIRST_STAGE = 1.15
"""The first stage may be this much longer than the others, rather than leave an embedding to a stage of its own."""
_STAGE_WORK = 35
"""What a `Budget` is charged for each stage that is tried."""
_memory = attrgetter("memory")


class Link(NamedTuple):
    """One stage of a chain."""

    start: int
    need: float
    """The memory of each of its workers."""
    workers: list[WorkerSpec]


class Chain:
    def __init__(self, costs: Costs, sites: Sequence[Sequence[WorkerSpec]], limit: Limit, stages: int) -> None:
        """`sites` are in the pipeline's order. No stage gets much more than its share of so many `stages`."""
        self._costs, self._limit, self._layers = costs, limit, len(costs.bytes_at_cut) - 1
        self._sites = [sorted(site, key=_memory) for site in sites]
        self._seconds = max(costs.chunk(0, self._layers).seconds, 1e-12)
        workers, slowest_layer = sum(map(len, sites)), max(costs.chunk(i, i + 1).seconds for i in range(self._layers))
        self._longest = self._seconds / stages + self._seconds / self._layers / 2
        self._speed = sum(worker.speed for site in sites for worker in site)
        self._mean_speed = self._speed / workers
        self._fewest = min(max(workers // stages // 8, 2), _ENOUGH_REPLICAS)
        self._most = self._fewest + math.ceil(2 * workers * max(self._longest, slowest_layer) / self._seconds)
        """The bounds on a group's size."""

    def build(self, budget: Budget) -> list[Link]:
        """The stages of the fastest chain, in order. Empty if the workers run out even at a quarter of their pace."""
        low = self._seconds / self._speed
        high, best = 4 * low, self._at_pace(4 * low, budget)
        for _ in range(_TRIALS if best else 0):
            pace = math.sqrt(low * high)
            if found := self._at_pace(pace, budget):
                high, best = pace, found
            else:
                low = pace
        return best

    def _at_pace(self, pace: float, budget: Budget) -> list[Link]:
        """A chain whose stages each pass on a micro-batch every `pace` seconds. Empty if the workers run out."""
        links, stop, later = list[Link](), self._layers, 0
        for site in reversed(self._sites):
            free = list(site)
            while stop and (link := self._stage_before(stop, free, later, pace)):
                budget.spend(_STAGE_WORK)
                links.append(link)
                stop, later = link.start, later + len(link.workers)
        return [] if stop else links[::-1]

    def _stage_before(self, stop: int, free: list[WorkerSpec], later: int, pace: float) -> Link | None:
        """The stage that ends at `stop`. Its workers are taken out of `free`, which is in the order of memory."""

        def seconds(start: int) -> float:
            return self._costs.chunk(start, stop).seconds

        def need(start: int) -> float:
            size = max(round(seconds(start) / pace / self._mean_speed), self._fewest)
            return self._costs.cached_memory(((start, stop, self._limit(later / size, size)),), False)

        first = bisect_left(free, need(stop - 1), key=_memory)
        able = free[first : first + self._most]
        capacities = [pace * speed for speed in accumulate(worker.speed for worker in able)]
        if len(able) < self._fewest or seconds(stop - 1) > capacities[-1]:
            return None

        def fits(start: int) -> bool:
            return seconds(start) <= capacities[-1] and need(start) <= able[0].memory

        start = bisect_left(range(stop - 1), True, key=lambda start: seconds(start) <= self._longest and fits(start))
        if seconds(0) <= _LONGEST_FIRST_STAGE * self._longest and fits(0):
            start = 0
        count = max(bisect_left(capacities, seconds(start)) + 1, self._fewest)
        del free[first : first + count]
        return Link(start, need(start), able[:count])
