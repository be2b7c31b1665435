"""Chooses the stages, cuts and data-parallel groups for a set of workers: a few first guesses, then local search."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, cached_property, lru_cache, partial
from itertools import pairwise, product, starmap
from statistics import median_low
from typing import NamedTuple

import numpy

from unbroken.errors import Refused
from unbroken.numerics.names import layer_name
from unbroken.plan.candidate import CandidateGroup, CandidateLayout, Exposure, WorkerSpec
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND, CostModel
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.cuts import CutSearch, dp_group_sizes, proportional_cuts
from unbroken.plan.layout import GOLDEN, Layout, LayoutConfig
from unbroken.plan.local_search import local_search
from unbroken.plan.objective import SINGLE_REPLICA_PENALTY, TRANSFER_BYTES_PER_SECOND, Objective
from unbroken.plan.packing import Packing, Shortfall
from unbroken.plan.placement import Placement, ranks_in
from unbroken.plan.schedule import TRAITS
from unbroken.plan.spreading import domains_of, spread
from unbroken.plan.unequal import IN_FLIGHT_SHARES, UnequalGuesses, teams_by_memory
from unbroken.preflight.profile import JobProfile

VERY_SLOW = 0.3
"""A worker with this share of the typical speed, or less, may be left out."""
_MANY_HOSTS, _MIN_HALVING_GAIN = 16, 0.15
"""On more hosts than this, half of the workers are left out if that takes this share off the step time."""
_MIN_REPLICAS_AFTER_HALVING = 3
"""A gain in speed must not make a failure cost a restore from the checkpoint."""
_TWO_WAY_REPLICAS = 6
"""`auto` starts a bidirectional pipeline only with groups this large."""
_LARGEST_LOCAL_TWO_WAY_MESSAGE = 2 << 20
"""In bytes. On one machine, a bidirectional pipeline with larger activations took a third more memory."""
_TAPERS = (), (0.75,), (0.5, 0.75, 0.75), (0.5, 0.5, 0.75, 0.75)
"""Sizes to try for the first stages of a pipeline on many hosts, relative to the later stages."""
_MIN_TAPERED_REPLICAS = 4
_COLD_STEP = 0.5
"""The first step of a new layout takes this share longer, since it touches new memory."""
_FINALISTS = 3
"""Local search starts from this many of the best guesses."""
_STAGES_TRIED = 128
"""The numbers of stages that are tried add up to about this at most, which bounds the time of a search."""
_MANY_WORKERS = 128
"""With more, each guess takes long to place. So those with the most chunks, which have never won, are left out."""

_Shape = tuple[tuple[int, ...], tuple[int, ...]]
"""The cuts of a candidate, and the sizes of its groups."""
_Place = Callable[[Sequence[int], Sequence[int]], CandidateLayout]
"""Makes a candidate of a `_Shape`."""


class Plan(NamedTuple):
    layout: Layout
    seconds: float
    """The predicted step time."""


class _Option(NamedTuple):
    score: float
    """By the `Objective` of the candidate's own workers."""
    candidate: CandidateLayout


class Planner:
    """Plans the layouts of one job. `plan` is the entry point."""

    def __init__(self, profile: JobProfile, config: LayoutConfig, link: float = REMOTE_BYTES_PER_SECOND) -> None:
        """`link` is the rate at which a worker sends to other hosts or receives from them, in bytes a second."""
        self._profile, self._config, self._costs = profile, config, Costs(profile)
        self._traits, self._micro_batches = TRAITS[config.schedule], profile.order.micro_batches
        self._layer_seconds = numpy.array([layer.seconds for layer in profile.layers])
        self._max_stages = min(config.max_stages or len(profile.layers), len(profile.layers))
        self._cost_models = {local: CostModel(profile, self._costs, config, local, link) for local in (False, True)}
        self._lowest_limit = self._traits.in_flight_limit(self._micro_batches, 1)
        self._placement = Placement(profile, config.stages, self._max_stages)
        self._cut_search = lru_cache(maxsize=2)(self._new_cut_search)
        self._cuts, self.least_stages = cache(self._balanced_cuts), cache(self._least_stages)

    @cached_property
    def _packing(self) -> Packing:
        return Packing(self._costs, self._lowest_limit, self._config.stages, self._max_stages)

    @cached_property
    def _unequal(self) -> UnequalGuesses:
        return UnequalGuesses(self._costs, self._packing, self._traits, self._micro_batches)

    def check(self, memory: int, among_others: bool = False) -> None:
        """Raises `Refused` if no number of workers with `memory` bytes each could satisfy the config.

        `among_others`, who may be larger, it is enough that such a worker has room for some layer.
        """
        layers, stages = self._profile.layers, self._config.stages
        if stages > len(layers):
            raise Refused(f"--stages {stages} is more than the job's {len(layers)} layers.")
        if stages > self._max_stages:
            raise Refused(f"--stages {stages} is more than --max-stages {self._max_stages}.")
        if self.least_stages(memory) is not None:
            return  # Two layers may need less than either alone, if a large tensor passes between them.
        limit = self._lowest_limit
        alone = numpy.array([self._costs.worker_memory([(i, i + 1, limit)], limit == 1) for i in range(len(layers))])
        if among_others and alone.min() <= memory:
            return
        if alone.max() > memory:
            name = layer_name(int(alone.argmax()), layers[alone.argmax()].kind)
            raise Refused(
                f"A worker that holds only {name} needs {_mib(alone.max())}, of which PyTorch and the job "
                f"take {_mib(self._profile.footprint)}, but --memory is {_mib(memory)}. Raise --memory, "
                "split the layer, or lower micro_batch."
            )
        raise Refused(f"The model does not fit --max-stages {self._max_stages} with --memory {_mib(memory)}.")

    def _least_stages(self, memory: int) -> int | None:
        """The fewest allowed stages with which the model fits workers of `memory` bytes. None if it never does."""
        stages = self._cut_search(memory).least_stages()
        return stages if stages and stages <= self._max_stages else None

    def usable(self, workers: Sequence[WorkerSpec]) -> list[WorkerSpec]:
        """The workers, if some of them can form a pipeline. Empty otherwise. `plan` decides which stay spares."""
        memories = [worker.memory for worker in workers]
        fits = self._fit_as_equals(workers) or (len(set(memories)) > 1 and self._packing.find(memories))
        return list(workers) if fits else []

    def _fit_as_equals(self, workers: Sequence[WorkerSpec]) -> bool:
        """Whether the workers could form a pipeline even if all were as small as the smallest."""
        return bool(workers) and (self.least_stages(min(w.memory for w in workers)) or math.inf) <= len(workers)

    def fewest_stages(self, workers: Sequence[WorkerSpec]) -> int | None:
        """Of a pipeline of these workers."""
        memories = [worker.memory for worker in workers]
        if len(set(memories)) == 1:
            return self.least_stages(memories[0])
        pipeline = self._packing.find_shortest(memories)
        return len(pipeline.memories) if pipeline else None

    def shortfall(self, memories: Sequence[int], usual: int) -> Shortfall:
        """What workers with these `memories` lack for a pipeline. Further workers should have the `usual` memory."""
        if set(memories) <= {usual} and (stages := self.least_stages(usual)):
            return Shortfall(stages - len(memories), usual)
        return self._packing.shortfall(memories, usual)

    def plan(
        self,
        workers: Sequence[WorkerSpec],
        previous: Layout | None = None,
        keep_shape: bool = False,
        fewest_spares: bool = False,
    ) -> Plan:
        """The best layout for `usable` workers. It stays close to the `previous` layout unless a change pays.

        With `keep_shape`, other numbers of stages or chunks are tried only if the previous ones no longer work.
        With `fewest_spares`, a small worker gets a place if any can be found, even if the run is better off without it.
        """
        distinct: dict[frozenset[str], frozenset[str]] = {}  # Equal sets compare at once only if they are one object.
        workers = [w._replace(layer_states=distinct.setdefault(w.layer_states, w.layer_states)) for w in workers]
        best = self._best(workers, previous, keep_shape, fewest_spares)
        if not keep_shape and (halved := self._with_faster_half(best, workers, previous)):
            return halved
        # Even with no micro-batch, a worker has to all-reduce and update, so a very slow worker holds up the rest.
        rest = [worker for worker in workers if worker.speed > VERY_SLOW]
        if len(rest) < len(workers) and self.usable(rest):
            without = self._best(rest, previous, keep_shape, fewest_spares)
            if not _loses_a_rack(best, without, workers):
                return min(best, without, key=lambda p: p.seconds * (1 + SINGLE_REPLICA_PENALTY * (_replicas(p) == 1)))
        return best

    def predict(self, layout: Layout, workers: Sequence[WorkerSpec]) -> float:
        """The step time of an existing layout in seconds, if its quotas were balanced for the workers' speeds."""
        return self._step_seconds(self._as_candidate(layout, workers))

    def _as_candidate(self, layout: Layout, workers: Sequence[WorkerSpec]) -> CandidateLayout:
        by_id = {worker.id: worker for worker in workers}
        dp_groups = [CandidateGroup([by_id[w] for w in dp_group], self._micro_batches) for dp_group in layout.dp_groups]
        return CandidateLayout(layout.cuts, dp_groups)

    def _step_seconds(self, candidate: CandidateLayout) -> float:
        """An idle worker's machine adds no network to the step."""
        return self._cost_model(candidate.workers).step_seconds(candidate)

    def change_seconds(self, plan: Plan, workers: Sequence[WorkerSpec]) -> float:
        """The time that a run loses when it changes to this plan between two steps."""
        held, largest = {worker.id: worker.layer_states for worker in workers}, 0
        for stage, dp_group in enumerate(plan.layout.dp_groups):
            needed = frozenset(self._profile.layer_states(plan.layout.layers_of(stage)))
            for own in {held[worker] for worker in dp_group}:
                largest = max(largest, self._profile.state_bytes(needed - own))
        return quiesce_seconds(len(workers)) + largest / TRANSFER_BYTES_PER_SECOND + _COLD_STEP * plan.seconds

    def _best(
        self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool, fewest_spares: bool
    ) -> Plan:
        """The best layout that uses all these workers, except those that are too small to help."""
        largest = max(worker.memory for worker in workers)
        if all(worker.memory == largest for worker in workers):
            return self._to_plan(self._search(workers, previous, keep_shape).candidate)
        # Sizes often differ by too little to matter. The best layout for equals then suits these workers just as well.
        for_equals = self._search([worker._replace(memory=largest) for worker in workers], previous, keep_shape)
        same = self._as_candidate(self._to_plan(for_equals.candidate).layout, workers)
        is_intact = previous and set(previous.workers) <= {worker.id for worker in workers}
        present = self._as_candidate(previous, workers) if previous and is_intact else None
        is_as_safe = not (present and same.exposure.exceeds(present.exposure))
        if is_as_safe and self._objective(workers, previous)(same) <= for_equals.score:
            return self._to_plan(same)
        options = self._unequal_options(workers, previous, keep_shape)
        if present and (seconds := self._step_seconds(present)) < math.inf:
            # A layout that still has all its workers gives way only to one that is neither slower nor less safe.
            options = [option for option in options if self._is_as_good(option.candidate, present.exposure, seconds)]
            options.append(_Option(self._objective(present.workers, previous)(present), present))
        return self._to_plan(min(options, key=partial(self._rank, fewest_spares=fewest_spares)).candidate)

    def _is_as_good(self, candidate: CandidateLayout, exposure: Exposure, seconds: float) -> bool:
        """A second rack is worth some speed."""
        own = candidate.exposure
        gains_a_rack = own.in_one_rack < exposure.in_one_rack
        return not own.exceeds(exposure) and (gains_a_rack or self._step_seconds(candidate) <= seconds)

    def _rank(self, option: _Option, fewest_spares: bool = False) -> tuple[float, ...]:
        """No gain from a small worker is worth the run's replicas, or the schedule that the user has asked for."""
        candidate = option.candidate
        if self._traits.bidirectional:
            is_as_asked = self._cost_model(candidate.workers).is_bidirectional(candidate)
        else:
            is_as_asked = candidate.chunks_per_stage in self._traits.chunks_per_stage
        return -candidate.world_size * fewest_spares, *map(bool, candidate.exposure), not is_as_asked, option.score

    def _unequal_options(
        self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool
    ) -> list[_Option]:
        """The previous layout adapted, the best layouts for the larger workers as equals, and some with fitted cuts."""
        options = []
        if previous:
            sizes = [len(dp_group) for dp_group in previous.dp_groups]
            needs = dict.fromkeys(tuple(self._unequal.needs(previous.cuts, sizes, s)) for s in IN_FLIGHT_SHARES)
            options += self._improve_best(
                filter(None, (self._placement.adapt(previous, workers, n) for n in needs)), previous
            )
        if options and keep_shape:
            return options
        fewest, ranks = self.fewest_stages(workers) or 1, ranks_in(previous)
        typical = max(self.least_stages(median_low(worker.memory for worker in workers)) or 2 * fewest, fewest)
        depths = range(fewest, min(self._max_stages, len(workers), _deepest(typical)) + 1)
        for team in filter(self._fit_as_equals, teams_by_memory(workers)):
            # A large run could not gain from a far deeper pipeline, and would take long to search for one.
            if len(team) <= _MANY_WORKERS or self._depths(team).start < depths.stop:
                options.append(self._search(team, previous, keep_shape=False))
        guesses = self._unequal.guesses(workers, depths, self._objective(workers, previous).reusable_bytes)
        fitted = (
            CandidateLayout(cuts, [self._placement.keep_ranks(g, ranks) for g in groups]) for cuts, groups in guesses
        )
        return options + self._improve_best(fitted, previous)

    def _improve_best(self, candidates: Iterable[CandidateLayout], previous: Layout | None) -> list[_Option]:
        """Improves the best few of the `candidates` that fit. Each may have other workers."""
        options = []
        for candidate in candidates:
            objective = self._objective(candidate.workers, previous)
            if objective(candidate) < math.inf:
                in_two_racks = _in_two_racks(candidate, objective)
                options.append((_Option(objective(in_two_racks), in_two_racks), objective))
        options.sort(key=lambda pair: self._rank(pair[0]))
        return [self._improve([one.candidate], objective) for one, objective in options[:_FINALISTS]]

    def _to_plan(self, candidate: CandidateLayout) -> Plan:
        cost_model = self._cost_model(candidate.workers)
        return Plan(cost_model.to_layout(candidate), cost_model.step_seconds(candidate))

    def _objective(self, workers: Sequence[WorkerSpec], previous: Layout | None) -> Objective:
        return Objective(self._profile, self._costs, self._cost_model(workers), workers, previous)

    def _search(self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool) -> _Option:
        """The best layout that uses all these workers. New cuts are made for the smallest of them."""
        cost_model, objective = self._cost_model(workers), self._objective(workers, previous)
        adapted = self._placement.adapt(previous, workers) if previous else None
        finalists = [adapted] if adapted and objective(adapted) < math.inf else []
        if not (finalists and keep_shape):
            place = partial(self._placement.place, _speeds_mixed(workers), objective, ranks_in(previous))
            tapered = self._tapered_guesses(workers, objective, ranks_in(previous))
            guesses = [*starmap(place, self._two_way_guesses(workers)), *self._guesses(workers, place), *tapered]
            guesses = sorted((_in_two_racks(guess, objective) for guess in guesses), key=objective)
            requested = filter(cost_model.is_bidirectional, guesses) if self._traits.bidirectional else ()
            if feasible := [candidate for candidate in requested if objective(candidate) < math.inf]:
                finalists, guesses = list(filter(cost_model.is_bidirectional, finalists)), feasible
            finalists += guesses[:_FINALISTS]
        return self._improve(finalists, objective)

    def _improve(self, finalists: Sequence[CandidateLayout], objective: Objective) -> _Option:
        """The best that local search makes of these candidates, which have the same workers."""
        workers = finalists[0].workers
        cost_model, domains = self._cost_model(workers), domains_of(workers)
        found = [local_search(candidate, cost_model, objective, self._layer_seconds) for candidate in finalists]
        if domains:  # Spreading can undo what the search has gained.
            found = [spread(candidate, domains, objective) for candidate in dict.fromkeys([*found, *finalists])]
        best = min(found, key=objective)
        return _Option(objective(best), best)

    def _with_faster_half(self, best: Plan, workers: Sequence[WorkerSpec], previous: Layout | None) -> Plan | None:
        """A plan for the faster half of many hosts, if a step is mostly communication and enough replicas remain."""
        compute_seconds = self._micro_batches * self._layer_seconds.sum() / sum(worker.speed for worker in workers)
        if _hosts(workers) <= _MANY_HOSTS or 4 * compute_seconds > best.seconds:
            return None
        ranked = sorted(workers, key=lambda worker: (-worker.speed, not worker.layer_states))
        faster, slower = ranked[: len(ranked) // 2], ranked[len(ranked) // 2 :]
        held = frozenset[str]().union(*(worker.layer_states for worker in faster))
        if not self.usable(faster) or any(worker.layer_states - held for worker in slower):
            return None
        halved = self.plan(faster, previous)
        safe = _replicas(halved) >= _MIN_REPLICAS_AFTER_HALVING and not _loses_a_rack(best, halved, workers)
        return halved if safe and halved.seconds < (1 - _MIN_HALVING_GAIN) * best.seconds else None

    def _cost_model(self, workers: Sequence[WorkerSpec]) -> CostModel:
        return self._cost_models[_hosts(workers) == 1]

    def _new_cut_search(self, memory: int) -> CutSearch:
        return CutSearch(self._costs, memory, self._lowest_limit, self._config.stages)

    def _balanced_cuts(self, stages: int, workers: int, memory: int, most_in_flight: int) -> tuple[int, ...] | None:
        limits = [min(most_in_flight, stages - stage, self._micro_batches) for stage in range(stages)]
        limits = [self._traits.in_flight_limit(self._micro_batches, limit) for limit in limits]
        return self._cut_search(memory).balanced(limits, workers, self._micro_batches)

    def _guesses(self, workers: Sequence[WorkerSpec], place: _Place) -> Iterator[CandidateLayout]:
        """Candidates with equal and with balanced group sizes, for a few numbers of stages from the least that fits."""
        count, memory, seconds = len(workers), min(worker.memory for worker in workers), self._layer_seconds
        layers = len(seconds)
        for stages in self._depths(workers):
            cuts = self._cuts(stages, count, memory, stages) or self._cuts(stages, count, memory, 1)
            if cuts is None:
                continue
            equal, balanced = _equal_sizes(count, stages), self._group_sizes(cuts, stages, count)
            # Each pair has the stages' shares of the model's time, and the sizes of their groups.
            shapes = [(equal, equal), (balanced, balanced)]
            if count > layers:  # One extra worker is then too little for an extra layer, so try equal shares too.
                shapes.append(((1,) * stages, equal))
            chunk_counts = [n for n in self._traits.chunks_per_stage if n == 1 or 1 < stages <= layers // n]
            if count > _MANY_WORKERS:
                chunk_counts = chunk_counts[:2]
            options = ((proportional_cuts(seconds, shares, n), sizes) for n in chunk_counts for shares, sizes in shapes)
            proportional = [place(*option) for option in self._with_fitted_sizes(options, workers)]
            yield from proportional
            if 1 in chunk_counts or all(self._cost_model(workers).step_seconds(c) == math.inf for c in proportional):
                yield (candidate := place(cuts, balanced))
                if self._cost_model(workers).step_seconds(candidate) == math.inf:  # The cuts may fit only in lockstep.
                    yield place(cuts, equal)

    def _depths(self, workers: Sequence[WorkerSpec]) -> range:
        least = self.least_stages(min(worker.memory for worker in workers)) or 1
        depths = range(least, min(self._max_stages, len(workers), _deepest(least)) + 1)
        return depths[:: min(math.ceil(sum(depths) / _STAGES_TRIED), math.ceil(len(depths) / 2))]

    def _tapered_guesses(
        self, workers: Sequence[WorkerSpec], objective: Objective, ranks: Mapping[str, int]
    ) -> Iterator[CandidateLayout]:
        """On many hosts, pipelines whose first stages have fewer layers, and the fastest workers.

        Every step ends with the first stages' all-reduces, for which all other workers wait. The gain is too small to
        pay for sorting workers that have their places already.
        """
        if _hosts(workers) <= _MANY_HOSTS or 1 not in self._traits.chunks_per_stage or not objective.is_fresh_start:
            return
        fastest_first = sorted(workers, key=lambda worker: -worker.speed)
        speeds, seconds = numpy.array([worker.speed for worker in fastest_first]), self._layer_seconds
        for stages, taper in product(self._depths(workers), _TAPERS):
            cuts = proportional_cuts(seconds, [*taper, *[1.0] * stages][:stages], 1)
            edges = proportional_cuts(speeds, [seconds[start:stop].sum() for start, stop in pairwise(cuts)], 1)
            if min(sizes := [stop - start for start, stop in pairwise(edges)]) >= _MIN_TAPERED_REPLICAS:
                yield self._placement.place(fastest_first, objective, ranks, cuts, sizes)

    def _two_way_guesses(self, workers: Sequence[WorkerSpec]) -> Iterator[_Shape]:
        """Bidirectional pipelines. They have fewer messages and wider groups than a V, but need more memory.

        So `auto` tries them only between hosts, or if one layer takes more than a stage's share of the time, and the
        groups would be too narrow to make up for that.
        """
        least = self._config.stages
        is_lumpy = self._layer_seconds.max() > self._layer_seconds.sum() / least
        is_narrow = len(workers) < _TWO_WAY_REPLICAS * least
        suits_one_machine = is_lumpy and is_narrow and max(self._costs.bytes_at_cut) <= _LARGEST_LOCAL_TWO_WAY_MESSAGE
        if self._traits.bidirectional:
            fewest, too_many = 1, 2 * (self.least_stages(min(worker.memory for worker in workers)) or least)
        elif self._config.schedule == "auto" and (_hosts(workers) > 1 or suits_one_machine):
            fewest, too_many = 2, least  # A single group would not cut the model at all.
        else:
            return
        for groups in range(max(fewest, math.ceil(least / 2)), too_many):
            if 2 * groups <= min(self._max_stages, len(workers)):
                sizes = _equal_sizes(len(workers), groups)
                shapes = self._with_fitted_sizes([(proportional_cuts(self._layer_seconds, sizes, 2), sizes)], workers)
                yield from (s for s in shapes if self._traits.bidirectional or min(s[1]) >= _TWO_WAY_REPLICAS)

    def _with_fitted_sizes(self, shapes: Iterable[_Shape], workers: Sequence[WorkerSpec]) -> Iterable[_Shape]:
        """On one machine, each shape is also tried with the groups that suit its cuts.

        A large layer, such as a language model's head, can leave its stage with far more than the intended share.
        """
        found = list(shapes)
        if _hosts(workers) == 1:
            found += [(cuts, self._group_sizes(cuts, len(sizes), len(workers))) for cuts, sizes in found]
        return dict.fromkeys(found)

    def _group_sizes(self, cuts: Sequence[int], stages: int, workers: int) -> tuple[int, ...]:
        return dp_group_sizes(self._costs, cuts, stages, workers, self._micro_batches)


def _deepest(least: int) -> int:
    """The most stages that are worth trying, if the model needs at `least` so many."""
    return least + 2 + least // 2


def _in_two_racks(guess: CandidateLayout, objective: Objective) -> CandidateLayout:
    """Whether its groups can be spread over racks decides much of a guess's score, so that is tried at once."""
    if objective.has_racks and objective(guess) < math.inf:
        return spread(guess, domains_of(guess.workers), objective)
    return guess


def _loses_a_rack(plan: Plan, smaller: Plan, workers: Sequence[WorkerSpec]) -> bool:
    """Whether a plan for fewer of the `workers` has a group in one rack, which the plan for all of them has not."""
    racks = {worker.id: worker.rack for worker in workers}
    return plan.layout.groups_within_one(racks.__getitem__) == 0 < smaller.layout.groups_within_one(racks.__getitem__)


def _speeds_mixed(workers: Sequence[WorkerSpec]) -> Sequence[WorkerSpec]:
    """An order in which any long stretch has the average speed. With few hosts, the local search evens groups out."""
    if _hosts(workers) <= _MANY_HOSTS or len({worker.speed for worker in workers}) == 1:
        return workers
    ranked = sorted(workers, key=lambda worker: -worker.speed)
    return [ranked[rank] for rank in sorted(range(len(ranked)), key=lambda rank: rank * GOLDEN % 1)]


def _equal_sizes(workers: int, groups: int) -> tuple[int, ...]:
    return tuple((workers + group) // groups for group in range(groups))


def _hosts(workers: Sequence[WorkerSpec]) -> int:
    return len({worker.host for worker in workers})


def _replicas(plan: Plan) -> int:
    return min(map(len, plan.layout.dp_groups))


def _mib(size: float) -> str:
    return f"{size / 2**20:,.0f} MiB" if size >= 2**20 else f"{size:,.0f} bytes"
