"""A layout says which workers hold which layers, and which worker runs which micro-batch."""

import heapq
from collections import Counter
from collections.abc import Callable, Sequence
from functools import lru_cache

import msgspec

from unbroken.plan.schedule import TRAITS, Schedule, ScheduleChoice

Routes = Sequence[Sequence[str]]
"""`routes[chunk][micro_batch]` is the worker that runs this micro-batch through this model chunk."""
Quotas = tuple[tuple[int, ...], ...]
"""`quotas[stage][rank]` is how many micro-batches this member of a data-parallel group runs in a step."""

GOLDEN = (5**0.5 - 1) / 2
BESIDE = 1
"""How many ranks a micro-batch may stray from its route, by new quotas, without needing a new connection."""


class LayoutConfig(msgspec.Struct, frozen=True):
    """The command-line flags that constrain a layout: --stages, --max-stages and --schedule."""

    stages: int = 1
    """The fewest pipeline stages allowed."""
    max_stages: int | None = None
    schedule: ScheduleChoice = "auto"


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """A model chunk: consecutive layers that a stage runs in one pass. An interleaved stage has several."""

    start: int
    stop: int
    stage: int
    in_flight_limit: int
    """The most micro-batches for which a worker may hold this chunk's activations at once."""
    split: int = 0
    """How many of a worker's last backward passes through this chunk defer their weight gradients (zero bubble)."""

    @property
    def max_in_memory(self) -> int:
        """The most micro-batches that use memory at once, including those with deferred weight gradients."""
        return max(self.in_flight_limit, self.split)

    @property
    def layers(self) -> range:
        return range(self.start, self.stop)


class Layout(msgspec.Struct, frozen=True):
    """The pipeline x data-parallel topology of a run. Data-parallel groups may differ in size."""

    chunks: tuple[Chunk, ...]
    """In the order of the model's layers."""
    dp_groups: tuple[tuple[str, ...], ...]
    """The workers of each stage. A worker sends activations to workers of about the same rank in the next group."""
    quotas: Quotas
    schedule: Schedule
    witnesses: tuple[tuple[int, str], ...] = ()
    """Stages that are all on one machine, each with a worker of another that repeats its updates."""

    @property
    def workers(self) -> list[str]:
        return [worker for dp_group in self.dp_groups for worker in dp_group]

    @property
    def bidirectional(self) -> bool:
        return TRAITS[self.schedule].bidirectional

    @property
    def stages(self) -> int:
        """The pipeline's depth, which --stages bounds. A bidirectional layout has two stages in each group."""
        return len(self.chunks if self.bidirectional else self.dp_groups)

    @property
    def pipelines(self) -> int:
        """How many micro-batches advance side by side: the size of the largest data-parallel group."""
        return max(map(len, self.dp_groups))

    @property
    def cuts(self) -> tuple[int, ...]:
        """The first layer of each chunk, followed by the number of layers."""
        return (0, *(chunk.stop for chunk in self.chunks))

    def stage_of(self, worker: str) -> int:
        return next(stage for stage, dp_group in enumerate(self.dp_groups) if worker in dp_group)

    def chunks_of(self, stage: int) -> list[Chunk]:
        return [chunk for chunk in self.chunks if chunk.stage == stage]

    def layers_of(self, stage: int) -> tuple[int, ...]:
        return tuple(index for chunk in self.chunks_of(stage) for index in chunk.layers)

    @property
    def replica_groups(self) -> list[tuple[str, ...]]:
        """The workers that hold each stage: its data-parallel group, followed by its witness if it has one."""
        groups = list(self.dp_groups)
        for stage, witness in self.witnesses:
            groups[stage] += (witness,)
        return groups

    def groups_within_one(self, domain_of: Callable[[str], str]) -> int:
        """How many data-parallel groups have all their workers in one domain, such as a machine or a rack."""
        return sum(len(set(map(domain_of, dp_group))) == 1 for dp_group in self.dp_groups)

    def stages_witnessed_by(self, worker: str) -> list[int]:
        return [stage for stage, witness in self.witnesses if witness == worker]

    def layers_held_by(self, worker: str) -> tuple[int, ...]:
        """The layers of the worker's own stage, and of those that it witnesses."""
        stages = {self.stage_of(worker), *self.stages_witnessed_by(worker)}
        return tuple(index for chunk in self.chunks if chunk.stage in stages for index in chunk.layers)

    def holders(self, layers: Sequence[int]) -> tuple[str, ...]:
        """The workers that hold any of these layers, including witnesses."""
        stages = {chunk.stage for chunk in self.chunks if any(index in chunk.layers for index in layers)}
        groups = self.replica_groups
        return tuple(dict.fromkeys(worker for stage in sorted(stages) for worker in groups[stage]))

    def owners(self, stage: int, reverse: bool = False) -> list[str]:
        """The worker of this stage that runs each micro-batch. `reverse` is as in `assign_micro_batches`."""
        ranks = assign_micro_batches(self.quotas[stage], self.pipelines, reverse)
        dp_group = self.dp_groups[stage]
        return [dp_group[rank] for rank in ranks]

    def routes(self, count: int | None = None) -> Routes:
        """A step that is smaller than the quotas has their first `count` micro-batches."""
        owners = [self.owners(stage)[:count] for stage in range(len(self.dp_groups))]
        if self.bidirectional:
            returning = self.chunks[len(owners) :]
            return [*owners, *(self.owners(chunk.stage, reverse=True)[:count] for chunk in returning)]
        return [owners[chunk.stage] for chunk in self.chunks]

    def as_computed(self, count: int) -> "Layout":
        """With what each worker ran in a step of `count` micro-batches as its quota. For measuring, not for routes."""
        if count == sum(self.quotas[0]):
            return self
        taken = Counter(worker for stage in range(len(self.dp_groups)) for worker in self.owners(stage)[:count])
        return msgspec.structs.replace(self, quotas=tuple(tuple(taken[w] for w in group) for group in self.dp_groups))

    def neighbours(self, worker: str, routes: Routes, beside: int = BESIDE) -> set[str]:
        """The workers that `worker` trades activations with, and those `beside` them, who may take their place."""
        found, stage = set[str](), self.stage_of(worker)
        for index in (index for index, chunk in enumerate(self.chunks) if chunk.stage == stage):
            micro_batches = [m for m, owner in enumerate(routes[index]) if owner == worker]
            for adjacent in (i for i in (index - 1, index + 1) if 0 <= i < len(self.chunks)):
                dp_group = self.dp_groups[self.chunks[adjacent].stage]
                for rank in {dp_group.index(routes[adjacent][m]) for m in micro_batches}:
                    found.update(dp_group[max(rank - beside, 0) : rank + beside + 1])
        return found - {worker}

    def loads(self, layer_seconds: Sequence[float]) -> dict[str, float]:
        """The seconds that each worker computes in a step, given each layer's seconds for one micro-batch."""
        loads: dict[str, float] = {}
        for stage, (dp_group, quotas) in enumerate(zip(self.dp_groups, self.quotas, strict=True)):
            seconds = sum(layer_seconds[index] for index in self.layers_of(stage))
            loads |= {worker: seconds * quota for worker, quota in zip(dp_group, quotas, strict=True)}
        return loads


def can_run_both_ways(micro_batches: int, workers: int) -> bool:
    """Whether a group of so many `workers` can give each micro-batch to one worker on its way down, and another up."""
    return workers * (micro_batches // 2) >= micro_batches


def balance_quotas(micro_batches: int, speeds: Sequence[float], bidirectional: bool = False) -> tuple[int, ...]:
    """Divides a step's micro-batches among workers with these relative speeds so that the last finishes soonest.

    In a bidirectional pipeline nobody gets more than half, since that worker would meet some micro-batches twice.
    """
    total_speed, most = sum(speeds), micro_batches // 2 if bidirectional else micro_batches
    quotas = [min(int(micro_batches * speed / total_speed), most) for speed in speeds]
    finishes = [((quota + 1) / speeds[rank], rank) for rank, quota in enumerate(quotas) if quota < most]
    heapq.heapify(finishes)
    for _ in range(micro_batches - sum(quotas)):
        _, rank = heapq.heappop(finishes)
        quotas[rank] += 1
        if quotas[rank] < most:
            heapq.heappush(finishes, ((quotas[rank] + 1) / speeds[rank], rank))
    return tuple(quotas)


def assign_micro_batches(quotas: Sequence[int], pipelines: int, reverse: bool = False) -> list[int]:
    """For each micro-batch, the rank in a data-parallel group of the worker that runs it.

    Every group puts the micro-batches in the same order, and each worker takes the next slice of that order. So a
    worker has only two or three neighbours in the next group, and keeps nearly the same ones when quotas change. In a
    bidirectional pipeline's `reverse` direction the order starts at its middle, so the group's halves swap.
    """
    takers: list[int] = []
    for rank, quota in enumerate(quotas):
        takers += [rank] * quota
    return [takers[place] for place in _places(len(takers), pipelines, reverse)]


@lru_cache(maxsize=8)
def _places(micro_batches: int, pipelines: int, reverse: bool) -> list[int]:
    """Each micro-batch's place in an order that goes pipeline by pipeline.

    Multiples of the golden ratio spread any slice of that order evenly over the step.
    """
    order = sorted(range(micro_batches), key=lambda m: (m % pipelines * GOLDEN % 1, m // pipelines * GOLDEN % 1))
    start = micro_batches // 2 * reverse
    return sorted(range(micro_batches), key=(order[start:] + order[:start]).__getitem__)
