"""Who holds which layers, and who takes which micro-batches."""

import heapq
from collections.abc import Sequence
from functools import lru_cache
from typing import Literal

import msgspec

Schedule = Literal["gpipe", "1f1b", "interleaved", "zb-h1", "zb-v", "two-way"]
Routes = Sequence[Sequence[str]]
"""For each span, the worker that takes each micro-batch."""
Quotas = tuple[tuple[int, ...], ...]

_GOLDEN = (5**0.5 - 1) / 2


class Span(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive layers that one stage runs in one go."""

    start: int
    stop: int
    stage: int
    window: int
    """For how many micro-batches a worker may hold these layers' activations at once."""
    split: int = 0
    """How many of a worker's last backward passes through them are split in two."""

    @property
    def in_flight(self) -> int:
        """The most micro-batches with memory in use. One whose weight gradients are put off still counts."""
        return max(self.window, self.split)

    @property
    def layers(self) -> range:
        return range(self.start, self.stop)


class Layout(msgspec.Struct, frozen=True):
    spans: tuple[Span, ...]
    """In the order of the model."""
    pools: tuple[tuple[str, ...], ...]
    """The workers of each stage. Those at about the same place in their pools are neighbours."""
    quotas: Quotas
    """How many micro-batches each of those workers takes in a step."""
    schedule: Schedule

    @property
    def workers(self) -> list[str]:
        return [worker for pool in self.pools for worker in pool]

    @property
    def stages(self) -> int:
        """How many different workers a micro-batch passes through."""
        return len(self.spans if self.schedule == "two-way" else self.pools)

    @property
    def cuts(self) -> tuple[int, ...]:
        return (0, *(span.stop for span in self.spans))

    def routes(self) -> Routes:
        owners = [self.owners(stage) for stage in range(len(self.pools))]
        if self.schedule == "two-way":
            return [*owners, *(self.owners(span.stage, returning=True) for span in self.spans[len(owners) :])]
        return [owners[span.stage] for span in self.spans]

    def neighbours(self, worker: str, routes: Routes, beside: int = 1) -> set[str]:
        """Those that it sends passes to or gets them from, and those `beside` them, whom other quotas may bring in."""
        found, stage = set[str](), self.stage_of(worker)
        for index in (index for index, span in enumerate(self.spans) if span.stage == stage):
            ours = [m for m, owner in enumerate(routes[index]) if owner == worker]
            for other in (other for other in (index - 1, index + 1) if 0 <= other < len(self.spans)):
                pool = self.pools[self.spans[other].stage]
                for place in {pool.index(routes[other][m]) for m in ours}:
                    found.update(pool[max(place - beside, 0) : place + beside + 1])
        return found - {worker}

    def stage_of(self, worker: str) -> int:
        return next(stage for stage, pool in enumerate(self.pools) if worker in pool)

    def layers_of(self, stage: int) -> tuple[int, ...]:
        return tuple(index for span in self.spans if span.stage == stage for index in span.layers)

    def loads(self, seconds: Sequence[float]) -> dict[str, float]:
        """Each worker's passes in a step, given the `seconds` of each layer."""
        found: dict[str, float] = {}
        for stage, (pool, quotas) in enumerate(zip(self.pools, self.quotas, strict=True)):
            each = sum(seconds[index] for index in self.layers_of(stage))
            found |= {worker: each * quota for worker, quota in zip(pool, quotas, strict=True)}
        return found

    def holders(self, layers: Sequence[int]) -> tuple[str, ...]:
        """The workers that hold any of these layers."""
        stages = {span.stage for span in self.spans if any(index in span.layers for index in layers)}
        return tuple(worker for stage in sorted(stages) for worker in self.pools[stage])

    def owners(self, stage: int, returning: bool = False) -> list[str]:
        """The worker that takes each micro-batch in a pool, or in its second chunk of a two-way pipeline."""
        pipelines = max(map(len, self.pools))
        return [self.pools[stage][place] for place in deal(self.quotas[stage], pipelines, returning)]


def share_out(micro_batches: int, speeds: Sequence[float]) -> tuple[int, ...]:
    """The quotas with which a pool finishes soonest."""
    capacity = sum(speeds)
    quotas = [int(micro_batches * speed / capacity) for speed in speeds]
    finishes = [((quota + 1) / speed, place) for place, (quota, speed) in enumerate(zip(quotas, speeds, strict=True))]
    heapq.heapify(finishes)
    for _ in range(micro_batches - sum(quotas)):
        _, place = heapq.heappop(finishes)
        quotas[place] += 1
        heapq.heappush(finishes, ((quotas[place] + 1) / speeds[place], place))
    return tuple(quotas)


def deal(quotas: Sequence[int], pipelines: int, returning: bool = False) -> list[int]:
    """For each micro-batch, the place in the pool of the worker that takes it.

    All pools put the micro-batches in the same order, and each worker takes the next stretch. So it has only two or
    three neighbours in the next pool, and other quotas leave it nearly the same ones. On the way back up a two-way
    pipeline, the order starts in its middle, so each half of a pool takes the micro-batches that the other half had.
    """
    places = [-1] * sum(quotas)
    takers = (place for place, quota in enumerate(quotas) for _ in range(quota))
    order, start = _dealing_order(len(places), pipelines), len(places) // 2 * returning
    for micro_batch, place in zip([*order[start:], *order[:start]], takers, strict=True):
        places[micro_batch] = place
    return places


@lru_cache(maxsize=4)
def _dealing_order(micro_batches: int, pipelines: int) -> list[int]:
    """Pipeline by pipeline. Multiples of the golden ratio spread any stretch of it evenly over the step."""
    return sorted(range(micro_batches), key=lambda m: (m % pipelines * _GOLDEN % 1, m // pipelines * _GOLDEN % 1))
