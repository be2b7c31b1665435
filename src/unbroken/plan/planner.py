"""Chooses the stages, cuts and data-parallel groups for a set of workers: a few first guesses, then local search."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from operator import itemgetter
from statistics import median_low
from typing import NamedTuple

import numpy

from unbroken.errors import Refused
from unbroken.numerics.names import layer_name
from unbroken.plan.budget import FULL_WORK, Budget, scaled
from unbroken.plan.candidate import CandidateGroup, CandidateLayout, WorkerSpec, racks_to_spread_over
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND, CostModel
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.guesses import MANY_HOSTS, MANY_WORKERS, Guesses, count_hosts, deepest
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.local_search import local_search
from unbroken.plan.objective import SINGLE_REPLICA_PENALTY, TRANSFER_BYTES_PER_SECOND, Objective
from unbroken.plan.packing import Packing, Shortfall
from unbroken.plan.placement import Placement, ranks_in
from unbroken.plan.schedule import TRAITS
from unbroken.plan.sites import Crossing, Pair, SiteLinks, crossings
from unbroken.plan.spreading import domains_of, spread
from unbroken.plan.thin_links import teams_without_thin_links
from unbroken.plan.unequal import IN_FLIGHT_SHARES, Guess, UnequalGuesses, teams_by_memory
from unbroken.preflight.profile import JobProfile

VERY_SLOW = 0.3
"""A worker with this share of the typical speed, or less, may be left out."""
_MIN_HALVING_GAIN = 0.15
"""On many hosts, half of the workers are left out if that takes this share off the step time."""
_MIN_REPLICAS_AFTER_HALVING = 3
"""A gain in speed must not make a failure cost a restore from the checkpoint."""
_TOLERATED_SHARE = 0.03
"""A newcomer gets a place unless that is predicted to add more to a step than this, the prediction's error."""
_SHORTEST_PREDICTABLE = 0.1
"""Seconds. A shorter step is mostly waits that the cost model does not see, so no newcomer is turned away for it."""
_THIRD_HOLDER_SECONDS = 0.05
"""A third holder may add so much. It breaks ties, and spares all workers the whole copies that no prediction has."""
_NOTICEABLE_LINK = 0.1
"""No site is left out unless the links between sites add this share to a step."""
_COLD_STEP = 0.5
"""The first step of a new layout takes this share longer, since it touches new memory."""
_FINALISTS = 3
"""Local search starts from this many of the best guesses."""
_MOST_GAINED = 1.35
"""Local search seldom improves a guess by more than this factor."""
_FOR_ALL_WORKERS, _FOR_THE_FASTER_HALF = 0.85, 0.7
_FOR_EQUALS, _FOR_CHAINS, _FOR_TEAMS, _FOR_GUESSES = 0.4, 0.6, 0.7, 0.45
"""Each phase's share of the budget that is left when it begins."""
_PREPARING_WORK = 4
"""What the budget is charged for going through the workers once, for each of them."""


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

    def __init__(
        self,
        profile: JobProfile,
        config: LayoutConfig,
        link: float = REMOTE_BYTES_PER_SECOND,
        sites: SiteLinks | None = None,
    ) -> None:
        """`link` is the rate at which a worker sends to other hosts or receives from them, in bytes a second."""
        self._sites = sites or SiteLinks()
        self._profile, self._config, self._costs = profile, config, Costs(profile)
        self._traits, self._micro_batches = TRAITS[config.schedule], profile.order.micro_batches
        self._layer_seconds = numpy.array([layer.seconds for layer in profile.layers])
        self._max_stages = min(config.max_stages or len(profile.layers), len(profile.layers))
        self._cost_models = {
            local: CostModel(profile, self._costs, config, local, link, self._sites) for local in (False, True)
        }
        self._lowest_limit = self._traits.in_flight_limit(self._micro_batches, 1)
        self._placement = Placement(profile, config.stages, self._max_stages)
        self._guesses = Guesses(profile, config, self._costs, self._placement, self._sites)
        self.least_stages = self._guesses.least_stages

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
        budget: Budget | None = None,
    ) -> Plan:
        """The best layout for `usable` workers. It stays close to the `previous` layout unless a change pays.

        With `keep_shape`, other numbers of stages or chunks are tried only if the previous ones no longer work.
        With `fewest_spares`, a worker gets a place if any can be found, even if the run is better off without it.
        """
        budget = budget or Budget(scaled(FULL_WORK, len(workers)))
        distinct: dict[frozenset[str], frozenset[str]] = {}  # Equal sets compare at once only if they are one object.
        racks = racks_to_spread_over({worker.id: (worker.site, worker.rack) for worker in workers})
        workers = [
            w._replace(layer_states=distinct.setdefault(w.layer_states, w.layer_states), rack=racks[w.id])
            for w in workers
        ]
        budget.spend(_PREPARING_WORK * len(workers))
        teams = [workers, *filter(self.usable, teams_without_thin_links(workers))]
        plans = []
        for tried, team in enumerate(teams):
            with budget.share(1 / (len(teams) - tried)):
                plans.append(self._plan_for_team(team, previous, keep_shape, fewest_spares, budget))
        return self._fastest_safe(plans, workers)

    def _plan_for_team(
        self,
        workers: Sequence[WorkerSpec],
        previous: Layout | None,
        keep_shape: bool,
        fewest_spares: bool,
        budget: Budget,
    ) -> Plan:
        """It may still leave out those that are slow, small or far away."""
        with budget.share(_FOR_ALL_WORKERS):
            best = self._best(workers, previous, keep_shape, fewest_spares, budget)
        with budget.share(_FOR_THE_FASTER_HALF):
            if not keep_shape and (halved := self._with_faster_half(best, workers, previous, budget)):
                return halved
        # Even with no micro-batch, a worker has to all-reduce and update, so a very slow worker holds up the rest.
        teams = [[worker for worker in workers if worker.speed > VERY_SLOW]]
        if not (keep_shape or fewest_spares):
            teams += self._without_a_site(best, workers)
        teams = [team for team in teams if len(team) < len(workers)]
        plans = [best]
        for tried, team in enumerate(budget.take(teams, suffices=bool)):
            if self.usable(team):
                with budget.share(1 / (len(teams) - tried)):
                    plans.append(self._best(team, previous, keep_shape, fewest_spares, budget))
        return self._fastest_safe(plans, workers)

    def _fastest_safe(self, plans: Sequence[Plan], workers: Sequence[WorkerSpec]) -> Plan:
        """The first of the `plans` is for all the `workers`, and the others leave some out."""
        safe = [plans[0], *(plan for plan in plans[1:] if not self._loses_a_rack(plans[0], plan, workers))]
        best = min(safe, key=_seconds_with_risk)
        if _replicas(best) > 1:
            return best
        # A lone worker is in one rack too, so no plan with replicas is less safe.
        return min([best, *(plan for plan in plans if _replicas(plan) > 1)], key=_seconds_with_risk)

    def _without_a_site(self, best: Plan, workers: Sequence[WorkerSpec]) -> list[list[WorkerSpec]]:
        """Teams that could be faster, since a site's link may cost more than its workers add. It is tried first."""
        sites = Counter(worker.site for worker in workers)
        if len(sites) == 1 or not self._sites.are_measured(workers):
            return []
        in_one_site = [worker._replace(site="") for worker in workers]
        if _replicas(best) > 1 and best.seconds < (1 + _NOTICEABLE_LINK) * self.predict(best.layout, in_one_site):
            return []
        (largest, _), *others = sites.most_common()
        teams = [[worker for worker in workers if worker.site == largest]]
        if len(others) > 1:
            teams += [[worker for worker in workers if worker.site != site] for site in sites]
        return [team for team in teams if self._ideal_seconds(team) < best.seconds]

    def _ideal_seconds(self, workers: Sequence[WorkerSpec]) -> float:
        return self._micro_batches * float(self._layer_seconds.sum()) / sum(worker.speed for worker in workers)

    def _loses_a_rack(self, plan: Plan, smaller: Plan, workers: Sequence[WorkerSpec]) -> bool:
        """Whether a plan for fewer of the `workers` has a group in one rack, which the plan for all of them has not."""
        before, after = (self._as_candidate(one.layout, workers).exposure.in_one_rack for one in (plan, smaller))
        return before == 0 < after

    def crossings(self, layout: Layout, workers: Sequence[WorkerSpec]) -> dict[Pair, Crossing]:
        return crossings(self._as_candidate(layout, workers), self._costs, layout.bidirectional)

    def predict(self, layout: Layout, workers: Sequence[WorkerSpec]) -> float:
        """The step time of an existing layout in seconds, if its quotas were balanced for the workers' speeds."""
        return self._step_seconds(self._as_candidate(layout, workers))

    def adapt(self, layout: Layout, workers: Sequence[WorkerSpec]) -> Layout | None:
        """The same cuts for other workers, if those have room for them."""
        candidate = self._placement.adapt(layout, workers)
        return self._to_plan(candidate).layout if candidate and self._step_seconds(candidate) < math.inf else None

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
        self,
        workers: Sequence[WorkerSpec],
        previous: Layout | None,
        keep_shape: bool,
        fewest_spares: bool,
        budget: Budget,
    ) -> Plan:
        """The best layout that uses all these workers, except those that are too small, or that would do harm."""
        largest = max(worker.memory for worker in workers)
        present = None if fewest_spares else self._present(workers, previous)
        is_acceptable = partial(self._is_acceptable, present, len(workers))
        # Sizes often differ by too little to matter. The best layout for equals then suits these workers just as well.
        if all(worker.memory == largest for worker in workers):
            same, costs_nothing = self._search(workers, previous, keep_shape, budget).candidate, True
        else:
            equals = [worker._replace(memory=largest) for worker in workers]
            with budget.share(_FOR_EQUALS):
                for_equals = self._search(equals, previous, keep_shape, budget)
            same = self._as_candidate(self._to_plan(for_equals.candidate).layout, workers)
            costs_nothing = self._objective(workers, previous, budget)(same) <= for_equals.score
        if costs_nothing and is_acceptable(same, among_equals=True):
            return self._to_plan(same)
        if costs_nothing and present and present.world_size < len(workers) and not keep_shape:
            # The newcomers may be of use only in a layout that moves more state than the search was willing to.
            anew = self._search(workers, None, keep_shape=False, budget=budget).candidate
            if self._step_seconds(anew) < self._step_seconds(present) and is_acceptable(anew, among_equals=True):
                return self._to_plan(anew)
        if costs_nothing and present:  # A useless new machine must not keep out the workers of the present ones.
            machines = _machines(present)
            others = [worker for worker in workers if worker.host_name in machines]
            if present.world_size < len(others) < len(workers):
                return self._best(others, previous, keep_shape, fewest_spares, budget)
        options = self._unequal_options(workers, previous, keep_shape, budget)
        if present:
            options = [option for option in options if is_acceptable(option.candidate, costs_nothing)]
            if not (options and costs_nothing):
                options.append(_Option(self._objective(present.workers, previous, budget)(present), present))
        return self._to_plan(min(options, key=partial(self._rank, fewest_spares=fewest_spares)).candidate)

    def _present(self, workers: Sequence[WorkerSpec], previous: Layout | None) -> CandidateLayout | None:
        """The previous layout with the workers that it still has, if the run could go on with those alone."""
        if previous is None or previous.stages > self._max_stages:
            return None
        members = set(previous.workers)
        survivors = [worker for worker in workers if worker.id in members]
        is_intact = len(survivors) == len(members)
        present = self._as_candidate(previous, survivors) if is_intact else self._placement.adapt(previous, survivors)
        return present if present and self._step_seconds(present) < math.inf else None

    def _is_acceptable(
        self, present: CandidateLayout | None, workers: int, candidate: CandidateLayout, among_equals: bool
    ) -> bool:
        """A newcomer must make the run neither less safe nor slower. If its size is no issue, it has the benefit of
        the doubt, and may cost some speed if it is a layer's second holder.

        A second machine or rack is worth any speed, and a link between sites has to be tried to be measured.
        A machine that is in the run already has all its workers placed, as it would in a first layout.
        """
        if present is None:
            return True
        before, after = present.exposure, candidate.exposure
        if workers == present.world_size:  # With no newcomer, speed may be worth more layers where some are at risk.
            return all(old or not new for old, new in zip(before, after, strict=True))
        if after.exceeds(before):
            return False
        if among_equals and (len(_machines(present)) == 1 or _machines(present) == _machines(candidate)):
            return True
        tries_a_link = _sites(candidate) > _sites(present) and not self._sites.are_measured(candidate.workers)
        if tries_a_link or after.in_one_rack < before.in_one_rack:
            return True
        seconds = self._step_seconds(present)
        share = SINGLE_REPLICA_PENALTY if after.on_one_worker < before.on_one_worker else _TOLERATED_SHARE
        extra = _THIRD_HOLDER_SECONDS * (_layers_in_pairs(candidate) < _layers_in_pairs(present))
        limit = max((1 + share) * seconds, seconds + extra, _SHORTEST_PREDICTABLE) if among_equals else seconds
        return self._step_seconds(candidate) <= limit

    def _rank(self, option: _Option, fewest_spares: bool = False) -> tuple[float, ...]:
        """No gain from a small worker is worth the run's replicas, or the schedule that the user has asked for."""
        candidate = option.candidate
        if self._traits.bidirectional:
            is_as_asked = self._cost_model(candidate.workers).is_bidirectional(candidate)
        else:
            is_as_asked = candidate.chunks_per_stage in self._traits.chunks_per_stage
        return -candidate.world_size * fewest_spares, *map(bool, candidate.exposure), not is_as_asked, option.score

    def _unequal_options(
        self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool, budget: Budget
    ) -> list[_Option]:
        """The previous layout adapted, the best layouts for the larger workers as equals, and some with fitted cuts."""
        options = []
        if previous:
            sizes = [len(dp_group) for dp_group in previous.dp_groups]
            needs = dict.fromkeys(tuple(self._unequal.needs(previous.cuts, sizes, s)) for s in IN_FLIGHT_SHARES)
            budget.spend(_PREPARING_WORK * len(workers) * len(needs))
            adapted = filter(None, (self._placement.adapt(previous, workers, own) for own in needs))
            with budget.share(1 if keep_shape else _FOR_EQUALS):
                options += self._improve_best(adapted, previous, budget)
        if options and keep_shape:
            return options
        fewest = self.fewest_stages(workers) or 1
        typical = max(self.least_stages(median_low(worker.memory for worker in workers)) or 2 * fewest, fewest)
        depths = range(fewest, min(self._max_stages, len(workers), deepest(typical)) + 1)
        objective, is_large = self._objective(workers, previous, budget), len(workers) > MANY_WORKERS
        with budget.share(1 if is_large else _FOR_CHAINS):
            chains = self._improve_best(self._chains(workers, depths, objective, previous), previous, budget)
        if chains and is_large:  # The other guesses would take long, and seldom win.
            return options + chains
        with budget.share(1 - _FOR_TEAMS):
            guesses = self._unequal.guesses(workers, depths, objective.reusable_bytes, budget)
            fitted = self._improve_best(self._candidates(guesses, previous), previous, budget)
        teams = [team for team in teams_by_memory(workers) if self._fit_as_equals(team)]
        for tried, team in enumerate(teams):
            if not (budget.is_spent and fitted):
                with budget.share(1 / (len(teams) - tried)):
                    options.append(self._search(team, previous, keep_shape=False, budget=budget))
        return options + chains + fitted

    def _chains(
        self, workers: Sequence[WorkerSpec], depths: range, objective: Objective, previous: Layout | None
    ) -> Iterator[CandidateLayout]:
        sites = self._sites.in_order(workers)
        return self._candidates(
            self._unequal.chains(sites, depths, objective.reusable_bytes, objective.budget), previous
        )

    def _candidates(self, guesses: Iterable[Guess], previous: Layout | None) -> Iterator[CandidateLayout]:
        ranks = ranks_in(previous)
        for cuts, groups in guesses:
            if len(groups) <= self._max_stages:
                yield CandidateLayout(cuts, [self._placement.keep_ranks(group, ranks) for group in groups])

    def _improve_best(
        self, candidates: Iterable[CandidateLayout], previous: Layout | None, budget: Budget
    ) -> list[_Option]:
        """Improves the best few of the `candidates` that fit. Each may have other workers."""

        def scored() -> Iterator[tuple[_Option, Objective]]:
            for candidate in candidates:
                objective = self._objective(candidate.workers, previous, budget)
                if objective.fits(candidate):
                    in_two_racks = _in_two_racks(candidate, objective)
                    yield _Option(objective(in_two_racks), in_two_racks), objective

        with budget.share(_FOR_GUESSES):
            options = list(budget.take(scored(), suffices=lambda pair: _has_replicas(pair[0].candidate)))
        options.sort(key=lambda pair: self._rank(pair[0]))
        finalists = 1 if options and options[0][0].candidate.world_size > MANY_WORKERS else _FINALISTS
        return [self._improve([one.candidate], objective) for one, objective in options[:finalists]]

    def _to_plan(self, candidate: CandidateLayout) -> Plan:
        cost_model = self._cost_model(candidate.workers)
        return Plan(cost_model.to_layout(candidate), cost_model.step_seconds(candidate))

    def _objective(self, workers: Sequence[WorkerSpec], previous: Layout | None, budget: Budget) -> Objective:
        return Objective(self._profile, self._costs, self._cost_model(workers), workers, previous, budget)

    def _search(
        self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool, budget: Budget
    ) -> _Option:
        """The best layout that uses all these workers. New cuts are made for the smallest of them."""
        cost_model, objective = self._cost_model(workers), self._objective(workers, previous, budget)
        budget.spend(_PREPARING_WORK * len(workers))
        adapted = self._placement.adapt(previous, workers) if previous else None
        finalists = [adapted] if adapted and objective(adapted) < math.inf else []
        if not (finalists and keep_shape):
            guesses = self._sorted_guesses(workers, previous, objective)
            requested = filter(cost_model.is_bidirectional, guesses) if self._traits.bidirectional else ()
            if feasible := [candidate for candidate in requested if objective(candidate) < math.inf]:
                finalists, guesses = list(filter(cost_model.is_bidirectional, finalists)), feasible
            finalists += _finalists(guesses, objective)
        return self._improve(finalists, objective)

    def _sorted_guesses(
        self, workers: Sequence[WorkerSpec], previous: Layout | None, objective: Objective
    ) -> list[CandidateLayout]:
        """Those that use all the workers, with the best first."""
        budget, guesses, found = objective.budget, [], []
        with budget.share(_FOR_GUESSES):
            for guess in budget.take(self._guesses.all(workers, objective, ranks_in(previous)), objective.fits):
                guesses.append((objective(guess), guess))
                found.append((objective(in_two_racks := _in_two_racks(guess, objective)), in_two_racks))
        _, best = min(guesses, key=itemgetter(0), default=(0, None))
        if best and (self._cost_model(workers).lacks_memory(best) or any(len(g.sites) > 1 for g in best.dp_groups)):
            with budget.share(_FOR_CHAINS):
                chains = self._chains(workers, self._guesses.depths(workers), objective, previous)
                for guess in budget.take(chains, suffices=bool):
                    if guess.world_size == len(workers):
                        found.append((objective(in_two_racks := _in_two_racks(guess, objective)), in_two_racks))
        return [guess for _, guess in sorted(found, key=itemgetter(0))]

    def _improve(self, finalists: Sequence[CandidateLayout], objective: Objective) -> _Option:
        """The best that local search makes of these candidates, which have the same workers."""
        workers = finalists[0].workers
        cost_model, domains = self._cost_model(workers), domains_of(workers)
        found = [local_search(candidate, cost_model, objective, self._layer_seconds) for candidate in finalists]
        objective.budget.spend(len(workers))
        if domains:  # Spreading can undo what the search has gained.
            found = [spread(candidate, domains, objective) for candidate in dict.fromkeys([*found, *finalists])]
        best = min(found, key=objective)
        return _Option(objective(best), best)

    def _with_faster_half(
        self, best: Plan, workers: Sequence[WorkerSpec], previous: Layout | None, budget: Budget
    ) -> Plan | None:
        """A plan for the faster half of many hosts, if a step is mostly communication and enough replicas remain."""
        if budget.is_spent or count_hosts(workers) <= MANY_HOSTS or 4 * self._ideal_seconds(workers) > best.seconds:
            return None
        ranked = sorted(workers, key=lambda worker: (-worker.speed, not worker.layer_states))
        faster, slower = ranked[: len(ranked) // 2], ranked[len(ranked) // 2 :]
        held = frozenset[str]().union(*(worker.layer_states for worker in faster))
        if not self.usable(faster) or any(worker.layer_states - held for worker in slower):
            return None
        halved = self.plan(faster, previous, budget=budget)
        safe = _replicas(halved) >= _MIN_REPLICAS_AFTER_HALVING and not self._loses_a_rack(best, halved, workers)
        return halved if safe and halved.seconds < (1 - _MIN_HALVING_GAIN) * best.seconds else None

    def _cost_model(self, workers: Sequence[WorkerSpec]) -> CostModel:
        return self._cost_models[count_hosts(workers) == 1]


def _finalists(guesses: Sequence[CandidateLayout], objective: Objective) -> list[CandidateLayout]:
    """The best of these sorted guesses. In a small run, also the best of each other shape that could still win.

    With a few large layers, a first guess says little about its shape: local search may take a quarter off its time.
    """
    distinct = [*{_identity(guess): guess for guess in guesses}.values()]
    by_shape: dict[tuple[int, int], CandidateLayout] = {}
    for guess in distinct[_FINALISTS:] if guesses and guesses[0].world_size <= MANY_HOSTS else ():
        if objective(guess) < _MOST_GAINED * objective(guesses[0]):
            by_shape.setdefault((len(guess.dp_groups), guess.chunks_per_stage), guess)
    return [*distinct[:_FINALISTS], *by_shape.values()]


def _identity(candidate: CandidateLayout) -> tuple[object, ...]:
    return candidate.cuts, *(tuple(worker.id for worker in dp_group.workers) for dp_group in candidate.dp_groups)


def _in_two_racks(guess: CandidateLayout, objective: Objective) -> CandidateLayout:
    """Whether its groups can be spread over racks decides much of a guess's score, so that is tried at once."""
    if objective.has_racks and objective.fits(guess):
        objective.budget.spend(guess.world_size / 2)
        return spread(guess, domains_of(guess.workers), objective)
    return guess


def _has_replicas(candidate: CandidateLayout) -> bool:
    """No lack of time is a reason to leave layers on one worker."""
    return not candidate.exposure.on_one_worker


def _layers_in_pairs(candidate: CandidateLayout) -> int:
    """Those that fewer than three machines hold."""
    machines = [len({worker.host_name for worker in dp_group.workers}) for dp_group in candidate.dp_groups]
    return sum(stop - start for stage, (start, stop) in candidate.chunks() if machines[stage] < 3)


def _machines(candidate: CandidateLayout) -> set[str]:
    return {worker.host_name for worker in candidate.workers}


def _sites(candidate: CandidateLayout) -> set[str]:
    return {site for dp_group in candidate.dp_groups for site in dp_group.sites}


def _replicas(plan: Plan) -> int:
    return min(map(len, plan.layout.dp_groups))


def _seconds_with_risk(plan: Plan) -> float:
    return plan.seconds * (1 + SINGLE_REPLICA_PENALTY * (_replicas(plan) == 1))


def _mib(size: float) -> str:
    return f"{size / 2**20:,.0f} MiB" if size >= 2**20 else f"{size:,.0f} bytes"
