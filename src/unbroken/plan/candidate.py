"""A candidate layout: the cuts and data-parallel groups that the planner is considering, without in-flight limits."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

from unbroken.plan.layout import balance_quotas
from unbroken.plan.schedule import stage_of_chunk

StageChunks = tuple[tuple[int, int], ...]
"""The start and stop of the layers in each of a stage's model chunks."""
Slices = tuple[tuple[str, range], ...]

_quotas = lru_cache(maxsize=256)(balance_quotas)


class ThinLink(NamedTuple):
    """A host's link that is far thinner than the others'."""

    name: str
    rate: float
    """Bytes a second."""


class WorkerSpec(NamedTuple):
    """What the planner knows about a worker."""

    id: str
    memory: int
    layer_states: frozenset[str] = frozenset()
    """The names of the layer states that the worker already holds, up to date."""
    speed: float = 1.0
    """Relative to a typical worker."""
    host: str = ""
    """Equal for workers between which messages are cheap."""
    host_name: str = ""
    """Equal for workers that may share a mistake."""
    rack: str | None = ""
    """Equal for workers that may fail together. None if there is no other rack to spread a group over."""
    site: str = ""
    """Equal for workers whose messages cross no slow link."""
    is_unreliable: bool = False
    """Whether its machine keeps dropping out of the run."""
    thin_link: ThinLink | None = None


def racks_to_spread_over(places: Mapping[str, tuple[str, str | None]]) -> dict[str, str | None]:
    """Each worker's `WorkerSpec.rack`, from its site and the name of its rack. Racks count only within their site."""
    racks = Counter(site for site, _ in set(places.values()))
    return {worker: f"{site}/{rack}" if racks[site] > 1 else None for worker, (site, rack) in places.items()}


def is_in_one_rack(racks: Sequence[str | None]) -> bool:
    """Whether a group whose workers have these `WorkerSpec.rack` lacks a second rack that it could have."""
    return racks[0] is not None and len(set(racks)) == 1


class Exposure(NamedTuple):
    """How many layers one loss could take the last copy of, which would send the run back to a checkpoint."""

    on_one_worker: int
    in_one_rack: int

    def exceeds(self, other: "Exposure") -> bool:
        return any(own > others for own, others in zip(self, other, strict=True))


class CandidateGroup:
    """A proposed data-parallel group, with the quotas that balance it."""

    def __init__(self, workers: Sequence[WorkerSpec], micro_batches: int, bidirectional: bool = False) -> None:
        # Neighbours in a pipeline have about the same ranks, so this order keeps a micro-batch in its site.
        workers = sorted(workers, key=attrgetter("site"))
        speeds = tuple(worker.speed for worker in workers)
        self.workers, self.size = tuple(workers), len(workers)
        self.total_speed, self.slowest_speed = sum(speeds), min(speeds)
        self.mean_speed = self.total_speed / self.size
        self.memory = min(worker.memory for worker in workers)
        self.has_thin_links = any(map(attrgetter("thin_link"), workers))
        self.quotas = _quotas(micro_batches, speeds, bidirectional)
        self.largest_quota = max(self.quotas)
        self.makespan = max(quota / speed for quota, speed in zip(self.quotas, speeds, strict=True))
        """How long the group takes for a step, in units of one micro-batch on a typical worker."""

    @cached_property
    def is_in_one_rack(self) -> bool:
        return is_in_one_rack([worker.rack for worker in self.workers])

    @cached_property
    def sites(self) -> Counter[str]:
        """How many of the workers are in each site."""
        if (site := self.workers[0].site) == self.workers[-1].site:
            return Counter({site: self.size})
        return Counter(worker.site for worker in self.workers)

    @cached_property
    def slices(self) -> Slices:
        """Each run of workers in one site, with its slice of the order in which micro-batches are assigned."""
        if len(self.sites) == 1:
            return ((self.workers[0].site, range(sum(self.quotas))),)
        slices, start = [], 0
        for site, run in groupby(zip(self.workers, self.quotas, strict=True), key=lambda pair: pair[0].site):
            slices.append((site, range(start, start + sum(quota for _, quota in run))))
            start = slices[-1][1].stop
        return tuple(slices)

    @cached_property
    def holdings(self) -> Counter[frozenset[str]]:
        """How many of the workers hold each set of layer states. Those that hold none are left out."""
        return Counter(worker.layer_states for worker in self.workers if worker.layer_states)

    @cached_property
    def largest_holders(self) -> dict[frozenset[str], int]:
        """For each of the `holdings`, the most memory that one of its workers has."""
        by_memory = sorted(self.workers, key=attrgetter("memory"))
        return {worker.layer_states: worker.memory for worker in by_memory if worker.layer_states}

    @cached_property
    def both_ways(self) -> "CandidateGroup":
        """The same group, with the quotas of a bidirectional pipeline."""
        return CandidateGroup(self.workers, sum(self.quotas), bidirectional=True)


class CandidateLayout:
    def __init__(self, cuts: Sequence[int], dp_groups: Sequence[CandidateGroup]) -> None:
        """`cuts` lists the first layer of each model chunk, followed by the number of layers."""
        self.cuts, self.dp_groups = tuple(cuts), tuple(dp_groups)
        self.chunk_stages = _chunk_stages(len(cuts) - 1, len(dp_groups))
        self.chunks_per_stage = len(self.chunk_stages) // len(dp_groups)
        self.world_size = sum(dp_group.size for dp_group in dp_groups)

    def chunks(self) -> Iterator[tuple[int, tuple[int, int]]]:
        """Each model chunk's stage, with the start and stop of its layers."""
        return zip(self.chunk_stages, pairwise(self.cuts), strict=True)

    @property
    def workers(self) -> list[WorkerSpec]:
        return [worker for dp_group in self.dp_groups for worker in dp_group.workers]

    @property
    def spans_sites(self) -> bool:
        return len({site for dp_group in self.dp_groups for site in dp_group.sites}) > 1

    @property
    def exposure(self) -> Exposure:
        chunks = [(stop - start, self.dp_groups[stage]) for stage, (start, stop) in self.chunks()]
        on_one_worker = sum(layers for layers, dp_group in chunks if dp_group.size == 1)
        return Exposure(on_one_worker, sum(layers for layers, dp_group in chunks if dp_group.is_in_one_rack))

    def regrouped(self, workers_by_stage: Mapping[int, Sequence[WorkerSpec]]) -> "CandidateLayout":
        dp_groups = list(self.dp_groups)
        for stage, workers in workers_by_stage.items():
            dp_groups[stage] = CandidateGroup(workers, sum(dp_groups[stage].quotas))
        return CandidateLayout(self.cuts, dp_groups)


@lru_cache(maxsize=256)
def _chunk_stages(chunks: int, stages: int) -> tuple[int, ...]:
    return tuple(stage_of_chunk(chunk, stages) for chunk in range(chunks))


def chunks_by_stage(cuts: Sequence[int], stages: int) -> list[StageChunks]:
    chunks: list[StageChunks] = [()] * stages
    for stage, ends in zip(_chunk_stages(len(cuts) - 1, stages), pairwise(cuts), strict=True):
        chunks[stage] += (ends,)
    return chunks
