"""What a layout sends between sites, what that costs, and how a pipeline can run through the sites in turn.

All hosts of two sites share the link between them, so its cost does not fall as workers are added. A layout can keep
either kind of traffic off the link. If each stage is in one site, only the activations at a few cuts cross. If each
site has whole pipelines, only the gradient sums do. The planner tries both.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache, reduce
from itertools import combinations, pairwise, permutations
from operator import add
from statistics import fmean
from typing import NamedTuple

from unbroken.plan import butterfly
from unbroken.plan.candidate import CandidateLayout, Slices, WorkerSpec
from unbroken.plan.costs import Costs

Pair = frozenset[str]
"""The names of two sites."""


class SiteLink(NamedTuple):
    rate: float = 12.5e6
    """Bytes a second in each direction. A link is taken to have 100 Mbit/s until the run has measured it."""
    round_trip: float = 0.04


class Crossing(NamedTuple):
    """The bytes that one link carries in a step, in each direction."""

    passes: float
    """Activations and their gradients."""
    sums: float
    """The all-reduces."""


_Move = tuple[int, Mapping[Pair, int]]
"""A cut, and how many micro-batches go over each link there."""

_UNMEASURED = SiteLink()
_ALL_REDUCE_ROUND_TRIPS = 2
_BUSY_LINK_DELAY = 0.05
"""This share of the time that a link carries activations delays even a step that is limited by its passes."""
_MOST_SITES_PERMUTED = 5


class SiteLinks:
    def __init__(self, measured: Mapping[Pair, SiteLink] | None = None) -> None:
        self.measured = dict(measured or {})

    def between(self, pair: Pair) -> SiteLink:
        return self.measured.get(pair, _UNMEASURED)

    def are_measured(self, workers: Sequence[WorkerSpec]) -> bool:
        """Whether each site of these workers has a measured link to another, or there is only one site."""
        sites = {worker.site for worker in workers}
        return len(sites) == 1 or sites == {site for pair in self.measured if pair <= sites for site in pair}

    def step_seconds(self, seconds: float, candidate: CandidateLayout, costs: Costs, bidirectional: bool) -> float:
        """The time of a step that would take `seconds` in one site.

        Activations cross while the workers compute, so they cost little until the link is full. But the pipeline
        takes longer to fill and drain, and the sums cross after all else.
        """
        latency, moves = 0.0, list(_moves(candidate, bidirectional))
        for cut, moved in moves:
            links = map(self.between, moved)
            latency += max((link.round_trip + 2 * costs.bytes_at_cut[cut] / link.rate for link in links), default=0)
        busiest = closing = 0.0
        for pair, crossing in _crossings(candidate, costs, moves).items():
            link = self.between(pair)
            busiest = max(busiest, crossing.passes / link.rate)
            if crossing.sums:
                closing = max(closing, crossing.sums / link.rate + _ALL_REDUCE_ROUND_TRIPS * link.round_trip)
        return max(seconds + latency + _BUSY_LINK_DELAY * busiest, busiest + _BUSY_LINK_DELAY * seconds) + closing

    def in_order(self, workers: Sequence[WorkerSpec]) -> list[list[WorkerSpec]]:
        """Each site's workers, with the sites in the order in which a pipeline had best run through them.

        That is along the fastest links, then so that workers keep their layers, then from large memories to small.
        """
        by_site: dict[str, list[WorkerSpec]] = defaultdict(list)
        for worker in workers:
            by_site[worker.site].append(worker)
        if len(by_site) == 1:
            return [*by_site.values()]

        def place(site: str) -> tuple[float, float, str]:
            holdings = {worker.layer_states for worker in by_site[site]}
            layers = [int(name) for held in holdings for name in held if name.isdigit()]
            return fmean(layers or [math.inf]), -fmean(worker.memory for worker in by_site[site]), site

        def slowness(order: Sequence[str]) -> int:
            """In coarse steps, or noise would turn the pipeline round."""
            seconds = math.fsum(1 / self.between(frozenset(pair)).rate for pair in pairwise(order))
            return round(math.log2(seconds))

        order = tuple(sorted(by_site, key=place))
        if len(order) <= _MOST_SITES_PERMUTED:
            order = min(permutations(order), key=slowness)
        return [by_site[site] for site in order]


def crossings(candidate: CandidateLayout, costs: Costs, bidirectional: bool) -> dict[Pair, Crossing]:
    return _crossings(candidate, costs, _moves(candidate, bidirectional))


def _crossings(candidate: CandidateLayout, costs: Costs, moves: Iterable[_Move]) -> dict[Pair, Crossing]:
    passes: dict[Pair, float] = defaultdict(float)
    sums: dict[Pair, float] = defaultdict(float)
    for cut, moved in moves:
        for pair, micro_batches in moved.items():
            passes[pair] += micro_batches * costs.bytes_at_cut[cut]
    for stages, size in costs.sums_by_stages(candidate.cuts, candidate.chunk_stages).items():
        members = reduce(add, [candidate.dp_groups[stage].sites for stage in stages])
        for one, other in combinations(members, 2):
            crossing = butterfly.crossing_bytes(members[one], members[other], members.total(), int(size / 8))
            sums[frozenset((one, other))] += crossing
    return {pair: Crossing(passes[pair], sums[pair]) for pair in [*passes, *sums]}


def _moves(candidate: CandidateLayout, bidirectional: bool) -> Iterator[_Move]:
    """See `assign_micro_batches` for who has which micro-batch."""
    stages = len(candidate.dp_groups)
    slices = [candidate.dp_groups[stage].slices for stage in candidate.chunk_stages]
    for chunk, (before, after) in enumerate(pairwise(slices), start=1):
        if moved := _moved(before, after, bidirectional and chunk == stages):
            yield candidate.cuts[chunk], moved


@lru_cache(maxsize=4096)
def _moved(before: Slices, after: Slices, turns: bool) -> Mapping[Pair, int]:
    """Where a bidirectional pipeline `turns`, the halves of the group swap their micro-batches."""
    micro_batches, moved = before[-1][1].stop, Counter[Pair]()
    shifts = (micro_batches // 2, micro_batches // 2 - micro_batches) if turns else (0,)
    for sender, sent in before:
        for receiver, taken in after:
            overlaps = (min(sent.stop, taken.stop + shift) - max(sent.start, taken.start + shift) for shift in shifts)
            if sender != receiver and (count := sum(max(overlap, 0) for overlap in overlaps)):
                moved[frozenset((sender, receiver))] += count
    return moved


def sizes_within_sites(sites: Sequence[Sequence[WorkerSpec]], stages: int) -> tuple[int, ...]:
    """The sizes of groups that are each in one site. Empty unless every site can have a stage."""
    if not len(sites) <= stages <= sum(map(len, sites)):
        return ()
    counts = [1] * len(sites)
    for _ in range(stages - len(sites)):  # The site that would be left with the widest groups gets the next stage.
        counts[max(range(len(sites)), key=lambda site: len(sites[site]) / (counts[site] + 1))] += 1
    return tuple(size for site, count in zip(sites, counts, strict=True) for size in equal_sizes(len(site), count))


def equal_sizes(workers: int, groups: int) -> tuple[int, ...]:
    return tuple((workers + group) // groups for group in range(groups))


def seats_in_turn(sites: Sequence[int], sizes: Sequence[int]) -> list[list[int]]:
    """By site and stage, how many workers go there if the sites, with so many workers each, fill the stages in turn."""
    seats, free = list[list[int]](), list(sizes)
    for left in sites:
        seats.append([])
        for stage, room in enumerate(free):
            taken = min(left, room)
            seats[-1].append(taken)
            left, free[stage] = left - taken, room - taken
    return seats


def seats_side_by_side(sites: Sequence[int], sizes: Sequence[int]) -> list[list[int]]:
    """The same if each site has its share of every stage, and so whole pipelines of its own."""
    seats, free = [], list(sizes)
    for count in sites:
        total = sum(free)
        own = [room * count // total for room in free]
        for stage in sorted(range(len(free)), key=lambda stage: -(free[stage] * count % total))[: count - sum(own)]:
            own[stage] += 1
        seats.append(own)
        free = [room - taken for room, taken in zip(free, own, strict=True)]
    return seats
