"""Chooses the stages, cuts and data-parallel groups for a set of workers: a few first guesses, then local search."""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, lru_cache, partial
from itertools import chain, islice, pairwise, product, starmap
from typing import NamedTuple

import numpy

from unbroken.errors import Refused
from unbroken.numerics.names import layer_name
from unbroken.plan.candidate import CandidateGroup, CandidateLayout, WorkerSpec, chunks_by_stage
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND, CostModel
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.cuts import CutSearch, dp_group_sizes, proportional_cuts, smallest_dp_group
from unbroken.plan.layout import GOLDEN, Layout, LayoutConfig
from unbroken.plan.objective import SINGLE_REPLICA_PENALTY, TRANSFER_BYTES_PER_SECOND, Objective
from unbroken.plan.schedule import TRAITS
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
_FINALISTS, _MAX_MOVES = 3, 8
"""Local search starts from this many of the best guesses, and makes at most this many moves from each."""
_STAGES_TRIED = 128
"""The numbers of stages that are tried add up to about this at most, which bounds the time of a search."""
_MANY_WORKERS = 128
"""With more, each guess takes long to place. So those with the most chunks, which have never won, are left out."""
_MOVE_SHARE = 1 / 32
"""A move takes this share of a chunk's layers, and at least one."""

_Shape = tuple[tuple[int, ...], tuple[int, ...]]
"""The cuts of a candidate, and the sizes of its groups."""
_Place = Callable[[Sequence[int], Sequence[int]], CandidateLayout]
"""Makes a candidate of a `_Shape`."""


class Plan(NamedTuple):
    layout: Layout
    seconds: float
    """The predicted step time."""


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
        self._cut_search = lru_cache(maxsize=2)(self._new_cut_search)
        self._cuts, self.least_stages = cache(self._balanced_cuts), cache(self._least_stages)

    def check(self, memory: int) -> None:
        """Raises `Refused` if no number of workers with `memory` bytes each could satisfy the config."""
        layers, stages = self._profile.layers, self._config.stages
        if stages > len(layers):
            raise Refused(f"--stages {stages} is more than the job's {len(layers)} layers.")
        if stages > self._max_stages:
            raise Refused(f"--stages {stages} is more than --max-stages {self._max_stages}.")
        if self.least_stages(memory) is not None:
            return  # Two layers may need less than either alone, if a large tensor passes between them.
        limit = self._lowest_limit
        alone = numpy.array([self._costs.worker_memory([(i, i + 1, limit)], limit == 1) for i in range(len(layers))])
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
        """All the workers but those whose memory is too small to form a pipeline. Empty if none can be formed."""
        for memory in sorted({worker.memory for worker in workers}):
            large = [worker for worker in workers if worker.memory >= memory]
            if (self.least_stages(memory) or math.inf) <= len(large):
                return large
        return []

    def plan(self, workers: Sequence[WorkerSpec], previous: Layout | None = None, keep_shape: bool = False) -> Plan:
        """The best layout for `usable` workers. It stays close to the `previous` layout unless a change pays.

        With `keep_shape`, other numbers of stages or chunks are tried only if the previous ones no longer work.
        """
        distinct: dict[frozenset[str], frozenset[str]] = {}  # Equal sets compare at once only if they are one object.
        workers = [w._replace(layer_states=distinct.setdefault(w.layer_states, w.layer_states)) for w in workers]
        best = self._best(workers, previous, keep_shape)
        if not keep_shape and (halved := self._with_faster_half(best, workers, previous)):
            return halved
        # Even with no micro-batch, a worker has to all-reduce and update, so a very slow worker holds up the rest.
        rest = [worker for worker in workers if worker.speed > VERY_SLOW]
        if len(rest) < len(workers) and len(self.usable(rest)) == len(rest) > 0:
            plans = best, self._best(rest, previous, keep_shape)
            return min(plans, key=lambda plan: plan.seconds * (1 + SINGLE_REPLICA_PENALTY * (_replicas(plan) == 1)))
        return best

    def predict(self, layout: Layout, workers: Sequence[WorkerSpec]) -> float:
        """The step time of an existing layout in seconds, if its quotas were balanced for the workers' speeds."""
        by_id = {worker.id: worker for worker in workers}
        dp_groups = [CandidateGroup([by_id[w] for w in dp_group], self._micro_batches) for dp_group in layout.dp_groups]
        placed = [by_id[worker] for worker in layout.workers]  # An idle worker's machine adds no network to the step.
        return self._cost_model(placed).step_seconds(CandidateLayout(layout.cuts, dp_groups))

    def change_seconds(self, plan: Plan, workers: Sequence[WorkerSpec]) -> float:
        """The time that a run loses when it changes to this plan between two steps."""
        held, largest = {worker.id: worker.layer_states for worker in workers}, 0
        for stage, dp_group in enumerate(plan.layout.dp_groups):
            needed = frozenset(self._profile.layer_states(plan.layout.layers_of(stage)))
            for own in {held[worker] for worker in dp_group}:
                largest = max(largest, self._profile.state_bytes(needed - own))
        return quiesce_seconds(len(workers)) + largest / TRANSFER_BYTES_PER_SECOND + _COLD_STEP * plan.seconds

    def _best(self, workers: Sequence[WorkerSpec], previous: Layout | None, keep_shape: bool) -> Plan:
        """The best layout that uses all these workers."""
        cost_model = self._cost_model(workers)
        objective = Objective(self._profile, self._costs, cost_model, workers, previous)
        adapted = self._adapt(previous, workers) if previous else None
        finalists = [adapted] if adapted and objective(adapted) < math.inf else []
        if not (finalists and keep_shape):
            place = partial(self._place, _speeds_mixed(workers), objective, _ranks(previous))
            tapered = self._tapered_guesses(workers, objective, _ranks(previous))
            guesses = [*starmap(place, self._two_way_guesses(workers)), *self._guesses(workers, place), *tapered]
            guesses.sort(key=objective)
            requested = filter(cost_model.is_bidirectional, guesses) if self._traits.bidirectional else ()
            if feasible := [candidate for candidate in requested if objective(candidate) < math.inf]:
                finalists, guesses = list(filter(cost_model.is_bidirectional, finalists)), feasible
            finalists += guesses[:_FINALISTS]
        found = [self._local_search(candidate, cost_model, objective) for candidate in finalists]
        if len({worker.host_name for worker in workers}) > 1:  # Mixing can undo what the search has gained.
            found = [self._mix_hosts(candidate, objective) for candidate in dict.fromkeys([*found, *finalists])]
        best = min(found, key=objective)
        return Plan(cost_model.to_layout(best), cost_model.step_seconds(best))

    def _with_faster_half(self, best: Plan, workers: Sequence[WorkerSpec], previous: Layout | None) -> Plan | None:
        """A plan for the faster half of many hosts, if a step is mostly communication and enough replicas remain."""
        compute_seconds = self._micro_batches * self._layer_seconds.sum() / sum(worker.speed for worker in workers)
        if _hosts(workers) <= _MANY_HOSTS or 4 * compute_seconds > best.seconds:
            return None
        ranked = sorted(workers, key=lambda worker: (-worker.speed, not worker.layer_states))
        faster, slower = ranked[: len(ranked) // 2], ranked[len(ranked) // 2 :]
        held = frozenset[str]().union(*(worker.layer_states for worker in faster))
        if len(self.usable(faster)) < len(faster) or any(worker.layer_states - held for worker in slower):
            return None
        halved = self.plan(faster, previous)
        safe = _replicas(halved) >= _MIN_REPLICAS_AFTER_HALVING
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
        depths = range(least, min(self._max_stages, len(workers), least + 2 + least // 2) + 1)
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
                yield self._place(fastest_first, objective, ranks, cuts, sizes)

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

    def _adapt(self, previous: Layout, workers: Sequence[WorkerSpec]) -> CandidateLayout | None:
        """The previous layout without the workers that have left, and with each new worker where it helps most."""
        if not self._config.stages <= previous.stages <= min(self._max_stages, len(workers)):
            return None
        unplaced, stages = {worker.id: worker for worker in workers}, range(len(previous.dp_groups))
        dp_groups = [[unplaced.pop(w) for w in dp_group if w in unplaced] for dp_group in previous.dp_groups]
        work = [sum(self._profile.layers[index].seconds for index in previous.layers_of(stage)) for stage in stages]
        needed = [set(map(str, previous.layers_of(stage))) for stage in stages]
        speeds = [sum(worker.speed for worker in dp_group) for dp_group in dp_groups]
        for worker in unplaced.values():
            stage = max(stages, key=lambda s: (needed[s] <= worker.layer_states, work[s] / (speeds[s] or 1e-9)))
            dp_groups[stage].append(worker)
            speeds[stage] += worker.speed
        while len(smallest := min(dp_groups, key=len)) < smallest_dp_group(len(workers), len(dp_groups)):
            smallest.append(max(dp_groups, key=len).pop())
        ranks = _ranks(previous)
        return CandidateLayout(previous.cuts, [self._keep_ranks(dp_group, ranks) for dp_group in dp_groups])

    def _place(
        self,
        workers: Sequence[WorkerSpec],
        objective: Objective,
        ranks: Mapping[str, int],
        cuts: Sequence[int],
        sizes: Sequence[int],
    ) -> CandidateLayout:
        """Fills groups of these `sizes` so that the workers can reuse as much as possible of the state they hold."""
        unplaced: dict[frozenset[str], deque[int]] = defaultdict(deque)
        for index, worker in enumerate(workers):
            unplaced[worker.layer_states].append(index)
        by_reuse = defaultdict(list)
        for stage, chunks in enumerate(chunks_by_stage(cuts, len(sizes))):
            for held, indices in unplaced.items():
                by_reuse[-objective.reusable_bytes(held, chunks), stage].append(indices)
        dp_groups: list[list[WorkerSpec]] = [[] for _ in sizes]
        for (_, stage), queues in sorted(by_reuse.items()):
            for index in sorted(chain(*queues))[: sizes[stage] - len(dp_groups[stage])]:
                dp_groups[stage].append(workers[index])
                unplaced[workers[index].layer_states].popleft()
        return CandidateLayout(cuts, [self._keep_ranks(dp_group, ranks) for dp_group in dp_groups])

    def _keep_ranks(self, workers: Sequence[WorkerSpec], ranks: Mapping[str, int]) -> CandidateGroup:
        """Orders a group so that workers keep their previous `ranks`, and so their pipeline neighbours."""
        kept: dict[int, WorkerSpec] = {}
        size = len(workers)
        rest = [w for w in workers if ranks.get(w.id, size) >= size or kept.setdefault(ranks[w.id], w) is not w]
        return CandidateGroup([kept.get(rank) or rest.pop(0) for rank in range(size)], self._micro_batches)

    def _local_search(self, start: CandidateLayout, cost_model: CostModel, objective: Objective) -> CandidateLayout:
        """Descends on step time alone, since a move may pay only after another. The objective picks from the path."""
        path, seconds = [start], cost_model.step_seconds(start)
        for _ in range(_MAX_MOVES):
            moves = sorted(self._moves(path[-1], cost_model), key=cost_model.seconds_ignoring_memory)
            better = next((move for move in moves[:8] if cost_model.step_seconds(move) < 0.999 * seconds), None)
            if better is None:
                break
            path.append(better)
            seconds = cost_model.step_seconds(better)
        return min(path, key=objective)

    def _moves(self, candidate: CandidateLayout, cost_model: CostModel) -> Iterator[CandidateLayout]:
        """Ways to relieve the busiest stage: give layers away, swap its slowest worker, take a worker, or cut anew."""
        loads, cuts, dp_groups = cost_model.loads(candidate)[0], candidate.cuts, candidate.dp_groups
        *others, busiest = sorted(range(len(loads)), key=loads.__getitem__)
        idlest = others[:3]
        for giver, (stage, (start, stop)) in enumerate(candidate.chunks()):
            if stage == busiest and stop - start > 1:
                count = max(int(_MOVE_SHARE * (stop - start)), 1)
                for taker in (chunk for chunk, other in enumerate(candidate.chunk_stages) if other in idlest):
                    shifted = [
                        cut + count * ((taker < i <= giver) - (giver < i <= taker)) for i, cut in enumerate(cuts)
                    ]
                    yield CandidateLayout(shifted, dp_groups)
        busy = dp_groups[busiest].workers
        slow = min(busy, key=lambda worker: worker.speed)
        for stage in idlest:
            idle = dp_groups[stage].workers
            fast = max(idle, key=lambda worker: worker.speed)
            if fast.speed > slow.speed:
                swap = {slow.id: fast, fast.id: slow}
                swapped = {s: [swap.get(w.id, w) for w in dp_groups[s].workers] for s in (stage, busiest)}
                yield self._regroup(candidate, swapped)
            if len(idle) > smallest_dp_group(candidate.world_size, len(dp_groups)):
                spare = min(reversed(idle), key=lambda worker: (bool(worker.layer_states), worker.speed))
                moved = self._regroup(candidate, {stage: [w for w in idle if w is not spare], busiest: [*busy, spare]})
                yield from (moved, self._recut(moved))
        yield self._recut(candidate)

    def _mix_hosts(self, candidate: CandidateLayout, objective: Objective) -> CandidateLayout:
        """Gives each group that is on one host a worker of another, where one can be spared, to check its updates."""
        for stage in range(len(candidate.dp_groups)):
            if candidate.dp_groups[stage].is_on_one_host:
                swaps = islice(self._swaps_with_other_hosts(candidate, stage), _MAX_MOVES)
                candidate = next((swap for swap in swaps if objective(swap) < math.inf), candidate)
        return candidate

    def _swaps_with_other_hosts(self, candidate: CandidateLayout, stage: int) -> Iterator[CandidateLayout]:
        """Those come first that mix two groups at once, then those that move the least state and speed."""
        groups, options = candidate.dp_groups, []
        own = min(reversed(groups[stage].workers), key=lambda worker: bool(worker.layer_states))
        for other, group in enumerate(groups):
            foreign = [worker for worker in reversed(group.workers) if worker.host_name != own.host_name]
            for worker in foreign if len(foreign) > 1 or group.size == 1 else ():
                rank = not group.is_on_one_host, bool(worker.layer_states), round(abs(worker.speed - own.speed), 1)
                options.append((rank, other, worker))
        for _, other, worker in sorted(options, key=lambda option: option[0]):
            swap = {own.id: worker, worker.id: own}
            yield self._regroup(candidate, {s: [swap.get(w.id, w) for w in groups[s].workers] for s in (stage, other)})

    def _regroup(self, candidate: CandidateLayout, workers_by_stage: dict[int, list[WorkerSpec]]) -> CandidateLayout:
        dp_groups = list(candidate.dp_groups)
        for stage, workers in workers_by_stage.items():
            dp_groups[stage] = CandidateGroup(workers, self._micro_batches)
        return CandidateLayout(candidate.cuts, dp_groups)

    def _recut(self, candidate: CandidateLayout) -> CandidateLayout:
        speeds = [dp_group.total_speed for dp_group in candidate.dp_groups]
        cuts = proportional_cuts(self._layer_seconds, speeds, candidate.chunks_per_stage)
        return CandidateLayout(cuts, candidate.dp_groups)


def _ranks(layout: Layout | None) -> dict[str, int]:
    return {worker: rank for group in (layout.dp_groups if layout else ()) for rank, worker in enumerate(group)}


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
