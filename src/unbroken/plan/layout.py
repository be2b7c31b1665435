"""Who holds which layers, and who takes which micro-batches."""

import heapq
from collections.abc import Sequence
from typing import Literal

import msgspec

Schedule = Literal["gpipe", "1f1b", "interleaved", "zb-h1", "zb-v"]
Routes = Sequence[Sequence[str]]
"""For each span, the worker that takes each micro-batch."""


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
    def layers(self) -> range:
        return range(self.start, self.stop)


class Layout(msgspec.Struct, frozen=True):
    spans: tuple[Span, ...]
    """In the order of the model."""
    pools: tuple[tuple[str, ...], ...]
    """The workers of each stage. Those at the same place in their pools form a home pipeline."""
    quotas: tuple[tuple[int, ...], ...]
    """How many micro-batches each of those workers takes in a step."""
    schedule: Schedule

    @property
    def workers(self) -> list[str]:
        return [worker for pool in self.pools for worker in pool]

    @property
    def cuts(self) -> tuple[int, ...]:
        return (0, *(span.stop for span in self.spans))

    def routes(self) -> Routes:
        owners = [self.owners(stage) for stage in range(len(self.pools))]
        return [owners[span.stage] for span in self.spans]

    def stage_of(self, worker: str) -> int:
        return next(stage for stage, pool in enumerate(self.pools) if worker in pool)

    def layers_of(self, stage: int) -> tuple[int, ...]:
        return tuple(index for span in self.spans if span.stage == stage for index in span.layers)

    def holders(self, layers: Sequence[int]) -> tuple[str, ...]:
        """The workers that hold any of these layers."""
        stages = {span.stage for span in self.spans if any(index in span.layers for index in layers)}
        return tuple(worker for stage in sorted(stages) for worker in self.pools[stage])

    def owners(self, stage: int) -> list[str]:
        """The worker that takes each micro-batch in a stage."""
        pipelines = max(map(len, self.pools))
        return [self.pools[stage][place] for place in deal(self.quotas[stage], pipelines)]


def share_out(micro_batches: int, speeds: Sequence[float]) -> tuple[int, ...]:
    """The quotas with which a pool finishes soonest."""
    quotas = [int(micro_batches * speed / sum(speeds)) for speed in speeds]
    finishes = [((quota + 1) / speed, place) for place, (quota, speed) in enumerate(zip(quotas, speeds, strict=True))]
    heapq.heapify(finishes)
    for _ in range(micro_batches - sum(quotas)):
        _, place = heapq.heappop(finishes)
        quotas[place] += 1
        heapq.heappush(finishes, ((quotas[place] + 1) / speeds[place], place))
    return tuple(quotas)


def deal(quotas: Sequence[int], pipelines: int) -> list[int]:
    """For each micro-batch, the place in the pool of the worker that takes it.

    Micro-batch m is at home in pipeline m % pipelines, and stays there while the quota allows. That keeps a
    worker's peers few. What a worker gives away or takes on is spread evenly over the step.
    """
    places = [-1] * sum(quotas)
    spare = []
    for place, quota in enumerate(quotas):
        home = range(place, len(places), pipelines)
        kept = min(quota, len(home))
        for turn in range(kept):
            places[home[turn * len(home) // kept]] = place
        spare += [((turn + 0.5) / (quota - kept), place) for turn in range(quota - kept)]
    takers = iter(sorted(spare))
    return [place if place >= 0 else next(takers)[1] for place in places]
