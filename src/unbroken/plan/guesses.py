"""First guesses at a layout that uses all the workers. Its cuts are made for the smallest of them."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, lru_cache, partial
from itertools import accumulate, pairwise, product, starmap
from statistics import median

import numpy

from unbroken.plan import butterfly
from unbroken.plan.candidate import CandidateLayout, WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.cuts import CutSearch, dp_group_sizes, proportional_cuts, two_way_shares
from unbroken.plan.layout import GOLDEN, LayoutConfig
from unbroken.plan.objective import Objective
from unbroken.plan.placement import Placement
from unbroken.plan.schedule import TRAITS
from unbroken.plan.sites import SiteLinks, equal_sizes, seats_in_turn, seats_side_by_side, sizes_within_sites
from unbroken.preflight.profile import JobProfile

MANY_HOSTS = 16
_TWO_WAY_REPLICAS = 6
"""`auto` starts a bidirectional pipeline only with groups this large."""
_LARGEST_LOCAL_TWO_WAY_MESSAGE = 2 << 20
"""In bytes. On one machine, a bidirectional pipeline with larger activations took a third more memory."""
_TIMING_ERROR = 2
"""The preflight can be off by this factor in one layer's time."""
_TAPERS = (), (0.75,), (0.5, 0.75, 0.75), (0.5, 0.5, 0.75, 0.75)
"""Sizes to try for the first stages of a pipeline on many hosts, relative to the later stages."""
_MIN_TAPERED_REPLICAS = 4
_STAGES_TRIED = 128
"""The numbers of stages that are tried add up to about this at most, which bounds the time of a search."""
MANY_WORKERS = 128
"""With more, each guess takes long to place. So those with the most chunks, which have never won, are left out."""
_CUTTING_WORK = 200
"""What a `Budget` is charged for each stage of balanced cuts."""

_Shape = tuple[tuple[int, ...], tuple[int, ...]]
"""The cuts of a candidate, and the sizes of its groups."""
_Place = Callable[[Sequence[int], Sequence[int]], CandidateLayout]
"""Makes a candidate of a `_Shape`."""


class Guesses:
    def __init__(
        self, profile: JobProfile, config: LayoutConfig, costs: Costs, placement: Placement, links: SiteLinks
    ) -> None:
        self._config, self._costs, self._placement, self._links = config, costs, placement, links
        self._traits, self._micro_batches = TRAITS[config.schedule], profile.order.micro_batches
        self._layer_seconds = numpy.array([layer.seconds for layer in profile.layers])
        self._max_stages = min(config.max_stages or len(profile.layers), len(profile.layers))
        self._lowest_limit = self._traits.in_flight_limit(self._micro_batches, 1)
        self._cut_search = lru_cache(maxsize=2)(self._new_cut_search)
        self._cuts, self.least_stages = cache(self._balanced_cuts), cache(self._least_stages)

    def all(
        self, workers: Sequence[WorkerSpec], objective: Objective, ranks: Mapping[str, int]
    ) -> Iterator[CandidateLayout]:
        """The likelier come first, since a search may run out of budget."""
        sites = self._links.in_order(_speeds_mixed(workers))
        place = partial(self._placement.place, sites, objective, ranks)
        yield from starmap(place, self._two_way_guesses(workers))
        seatings = [seats_in_turn, seats_side_by_side] if len(sites) > 1 else [seats_in_turn]
        if len(sites) > 1 and len(workers) > MANY_WORKERS:  # Only the kind that sends less is worth the time.
            seatings = [seats_side_by_side if self._sums_are_smaller(sites) else seats_in_turn]
        # Every depth comes before any guess with more chunks, which costs more to score, and wins less often.
        for among in (slice(1), slice(1, None)) if 1 in self._traits.chunks_per_stage else (slice(None),):
            if len(sites) > 1:
                yield from starmap(place, self._within_sites(workers, sites, among))
            for seating in seatings:
                yield from self._guesses(workers, objective, partial(place, seating=seating), among)
            if len(sites) == 1 and among.start is None:
                yield from self._tapered_guesses(workers, objective, ranks)

    def _sums_are_smaller(self, sites: Sequence[Sequence[WorkerSpec]]) -> bool:
        """Whether fewer bytes cross between two sites if each has whole pipelines than if each has stages."""
        elements = int(self._costs.chunk(0, len(self._layer_seconds)).sums / 8)
        *_, here, there = sorted(map(len, sites))
        sums = butterfly.crossing_bytes(here, there, sum(map(len, sites)), elements)
        return sums < self._micro_batches * median(self._costs.bytes_at_cut)

    def _least_stages(self, memory: int) -> int | None:
        """The fewest allowed stages with which the model fits workers of `memory` bytes. None if it never does."""
        stages = self._cut_search(memory).least_stages()
        return stages if stages and stages <= self._max_stages else None

    def _new_cut_search(self, memory: int) -> CutSearch:
        return CutSearch(self._costs, memory, self._lowest_limit, self._config.stages)

    def _balanced_cuts(self, stages: int, workers: int, memory: int, most_in_flight: int) -> tuple[int, ...] | None:
        limits = [min(most_in_flight, stages - stage, self._micro_batches) for stage in range(stages)]
        limits = [self._traits.in_flight_limit(self._micro_batches, limit) for limit in limits]
        return self._cut_search(memory).balanced(limits, workers, self._micro_batches)

    def _guesses(
        self, workers: Sequence[WorkerSpec], objective: Objective, place: _Place, among: slice
    ) -> Iterator[CandidateLayout]:
        """Candidates with equal and with balanced group sizes, for a few numbers of stages from the least that fits.

        `among` selects from the numbers of chunks that the schedule allows.
        """
        count, memory, seconds = len(workers), min(worker.memory for worker in workers), self._layer_seconds
        layers = len(seconds)
        for stages in self.depths(workers):
            if among.start is None:  # Also if the cuts are cached, or a plan would depend on that.
                objective.budget.spend(_CUTTING_WORK * stages)
            cuts = self._cuts(stages, count, memory, stages) or self._cuts(stages, count, memory, 1)
            if cuts is None:
                continue
            equal, balanced = equal_sizes(count, stages), self._group_sizes(cuts, stages, count)
            # Each pair has the stages' shares of the model's time, and the sizes of their groups.
            shapes = [(equal, equal), (balanced, balanced)]
            if count > layers:  # One extra worker is then too little for an extra layer, so try equal shares too.
                shapes.append(((1,) * stages, equal))
            chunk_counts = self._chunk_counts(stages, count)[among]
            options = ((proportional_cuts(seconds, shares, n), sizes) for n in chunk_counts for shares, sizes in shapes)
            proportional = []
            for option in self._with_fitted_sizes(options, workers):
                proportional.append(place(*option))
                yield proportional[-1]
            if among.start is None and (1 in chunk_counts or not any(map(objective.fits, proportional))):
                yield (candidate := place(cuts, balanced))
                if not objective.fits(candidate):  # The cuts may fit only in lockstep.
                    yield place(cuts, equal)

    def _chunk_counts(self, stages: int, workers: int) -> list[int]:
        counts = [n for n in self._traits.chunks_per_stage if n == 1 or 1 < stages <= len(self._layer_seconds) // n]
        return counts[:2] if workers > MANY_WORKERS else counts

    def _within_sites(
        self, workers: Sequence[WorkerSpec], sites: Sequence[Sequence[WorkerSpec]], among: slice
    ) -> Iterator[_Shape]:
        """Pipelines that run through the sites in turn, with each group in one site."""
        speeds = [sum(worker.speed for worker in site) / len(site) for site in sites for _ in site]
        deep_enough = range(len(sites), min(len(sites) + 2, self._max_stages + 1))
        for stages in sorted({*self.depths(workers), *deep_enough}):
            if sizes := sizes_within_sites(sites, stages):
                shares = [sum(speeds[start:stop]) for start, stop in pairwise(accumulate(sizes, initial=0))]
                for chunks in self._chunk_counts(stages, len(workers))[among]:
                    yield proportional_cuts(self._layer_seconds, shares, chunks), sizes

    def depths(self, workers: Sequence[WorkerSpec]) -> range:
        least = self.least_stages(min(worker.memory for worker in workers)) or 1
        depths = range(least, min(self._max_stages, len(workers), deepest(least)) + 1)
        return depths[:: min(math.ceil(sum(depths) / _STAGES_TRIED), math.ceil(len(depths) / 2))]

    def _tapered_guesses(
        self, workers: Sequence[WorkerSpec], objective: Objective, ranks: Mapping[str, int]
    ) -> Iterator[CandidateLayout]:
        """On many hosts, pipelines whose first stages have fewer layers, and the fastest workers.

        Every step ends with the first stages' all-reduces, for which all other workers wait. The gain is too small to
        pay for sorting workers that have their places already.
        """
        if count_hosts(workers) <= MANY_HOSTS or 1 not in self._traits.chunks_per_stage or not objective.is_fresh_start:
            return
        fastest_first = sorted(workers, key=lambda worker: -worker.speed)
        speeds, seconds = numpy.array([worker.speed for worker in fastest_first]), self._layer_seconds
        for stages, taper in product(self.depths(workers), _TAPERS):
            cuts = proportional_cuts(seconds, [*taper, *[1.0] * stages][:stages], 1)
            edges = proportional_cuts(speeds, [seconds[start:stop].sum() for start, stop in pairwise(cuts)], 1)
            if min(sizes := [stop - start for start, stop in pairwise(edges)]) >= _MIN_TAPERED_REPLICAS:
                yield self._placement.place([fastest_first], objective, ranks, cuts, sizes)

    def _two_way_guesses(self, workers: Sequence[WorkerSpec]) -> Iterator[_Shape]:
        """Bidirectional pipelines. They have fewer messages and wider groups than a V, but need more memory.

        So on one machine `auto` tries them only if a V's narrow groups could not even out their load: because one layer
        takes more than a stage's share of the time, or because the workers are on hosts that stall and die one by one.
        """
        least = self._config.stages
        is_narrow = len(workers) < _TWO_WAY_REPLICAS * least
        is_uneven = self._is_lumpy() or len({worker.host_name for worker in workers}) > 1
        suits_one_machine = is_uneven and is_narrow and max(self._costs.bytes_at_cut) <= _LARGEST_LOCAL_TWO_WAY_MESSAGE
        if self._traits.bidirectional:
            fewest, too_many = 1, 2 * (self.least_stages(min(worker.memory for worker in workers)) or least)
        elif self._config.schedule == "auto" and (count_hosts(workers) > 1 or suits_one_machine):
            fewest, too_many = 2, least  # A single group would not cut the model at all.
        else:
            return
        for groups in range(max(fewest, math.ceil(least / 2)), too_many):
            if 2 * groups <= min(self._max_stages, len(workers)):
                sizes = equal_sizes(len(workers), groups)
                cuts = proportional_cuts(self._layer_seconds, sizes, 2)
                if len(workers) > MANY_WORKERS and len({worker.site for worker in workers}) == 1:
                    # Local search moves one worker at a time, which changes too little in so large a group.
                    shares = two_way_shares(groups, len(workers), self._micro_batches)
                    edges = proportional_cuts(numpy.ones(len(workers)), shares, 1)
                    sizes = tuple(stop - start for start, stop in pairwise(edges))
                shapes = self._with_fitted_sizes([(cuts, sizes)], workers)
                yield from (s for s in shapes if self._traits.bidirectional or min(s[1]) >= _TWO_WAY_REPLICAS)

    def _is_lumpy(self) -> bool:
        """Whether one layer has more than a stage's share of the work. In doubt its weights decide, which are exact."""
        slowest, stages = int(self._layer_seconds.argmax()), self._config.stages
        layer, whole = self._costs.chunk(slowest, slowest + 1), self._costs.chunk(0, len(self._layer_seconds))
        margin = _TIMING_ERROR if stages * layer.sums > whole.sums else 1
        return margin * stages * layer.seconds > whole.seconds

    def _with_fitted_sizes(self, shapes: Iterable[_Shape], workers: Sequence[WorkerSpec]) -> Iterable[_Shape]:
        """On one machine, each shape is also tried with the groups that suit its cuts.

        A large layer, such as a language model's head, can leave its stage with far more than the intended share.
        """
        found = list(shapes)
        if count_hosts(workers) == 1:
            found += [(cuts, self._group_sizes(cuts, len(sizes), len(workers))) for cuts, sizes in found]
        return dict.fromkeys(found)

    def _group_sizes(self, cuts: Sequence[int], stages: int, workers: int) -> tuple[int, ...]:
        return dp_group_sizes(self._costs, cuts, stages, workers, self._micro_batches)


def deepest(least: int) -> int:
    """The most stages that are worth trying, if the model needs at `least` so many."""
    return least + 2 + least // 2


def _speeds_mixed(workers: Sequence[WorkerSpec]) -> Sequence[WorkerSpec]:
    """An order in which any long stretch has the average speed. With few hosts, the local search evens groups out."""
    if count_hosts(workers) <= MANY_HOSTS or len({worker.speed for worker in workers}) == 1:
        return workers
    ranked = sorted(workers, key=lambda worker: -worker.speed)
    return [ranked[rank] for rank in sorted(range(len(ranked)), key=lambda rank: rank * GOLDEN % 1)]


def count_hosts(workers: Sequence[WorkerSpec]) -> int:
    return len({worker.host for worker in workers})
