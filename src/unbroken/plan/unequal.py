"""First guesses for workers of unequal memory: groups of like workers, and cuts that follow each group's own memory."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from heapq import heappush, heapreplace
from itertools import chain, pairwise, product

from unbroken.plan.budget import Budget
from unbroken.plan.candidate import StageChunks, WorkerSpec, chunks_by_stage
from unbroken.plan.chain import Chain
from unbroken.plan.costs import Costs
from unbroken.plan.cuts import PLACES, cuts_for_groups, spread_places
from unbroken.plan.packing import Packing, Pipeline
from unbroken.plan.schedule import Traits, stage_of_chunk

IN_FLIGHT_SHARES = 2.0, 1.0, 0.5, 0.0
"""The in-flight limits that a worker may need room for, as multiples of those of 1F1B. 0 stands for lockstep."""
_CHAIN_SHARES = 2.0, 1.0
_DEPTHS_TRIED = 6
_PACKING_WORK, _CUTTING_WORK, _SEATING_WORK = 60, 30, 4
"""What a `Budget` is charged: for each stage of a quick packing, and of fitted cuts, and for each worker of a guess."""

Groups = list[list[WorkerSpec]]
Guess = tuple[tuple[int, ...], Groups]
"""Cuts with one chunk a stage, and each stage's workers. A worker that is in no group stays a spare."""
Reuse = Callable[[frozenset[str], StageChunks], int]
"""How many bytes of these chunks a worker with these layer states need not be sent."""


class UnequalGuesses:
    def __init__(self, costs: Costs, packing: Packing, traits: Traits, micro_batches: int) -> None:
        self._costs, self._packing, self._traits, self._micro_batches = costs, packing, traits, micro_batches
        self._tables = lru_cache(maxsize=2)(costs.chunks_between)

    def guesses(self, workers: Sequence[WorkerSpec], depths: range, reuse: Reuse, budget: Budget) -> Iterator[Guess]:
        """For a few of these numbers of stages. Among them is one that fits, with replicas if any layout has those."""
        ranked = sorted(workers, key=lambda worker: -worker.memory)
        memories = [worker.memory for worker in ranked]
        tried = depths[:: math.ceil(len(depths) / _DEPTHS_TRIED)]
        found = [self._widest(memories, stages, budget) for stages in tried if not budget.is_spent]
        for replicas in (2, 1):
            if pipeline := self._packing.find_shortest(memories[replicas - 1 :: replicas]):
                budget.spend(_PACKING_WORK * len(pipeline.memories))
                found.append((pipeline, replicas))
        for pipeline, replicas in dict.fromkeys(filter(None, found)):
            for cuts, share in dict.fromkeys(self._cuts(pipeline, ranked, replicas, budget)):
                for groups in self._fill(cuts, share, ranked, replicas):
                    needs = self.needs(cuts, [replicas] * len(groups), share)
                    yield cuts, self._reseat(groups, cuts, needs, reuse, budget)

    def chains(
        self, sites: Sequence[Sequence[WorkerSpec]], depths: range, reuse: Reuse, budget: Budget
    ) -> Iterator[Guess]:
        """Each stage is in one site."""
        for team, share, stages in product(_teams(sites), _CHAIN_SHARES, dict.fromkeys((depths[0], depths[-1]))):
            if links := Chain(self._costs, team, partial(self._limit, share=share), stages).build(budget):
                cuts = (*(link.start for link in links), len(self._costs.bytes_at_cut) - 1)
                groups, needs = [link.workers for link in links], [link.need for link in links]
                placed = {worker.id for worker in chain(*groups)}
                for site in sites:
                    own = [stage for stage, group in enumerate(groups) if group[0].site == site[0].site]
                    left = sorted((worker for worker in site if worker.id not in placed), key=lambda w: w.memory)
                    self._add_to_the_busiest(groups, own, left, cuts, needs)
                yield cuts, self._reseat(groups, cuts, needs, reuse, budget)

    def needs(self, cuts: Sequence[int], sizes: Sequence[int], share: float) -> list[float]:
        """The memory that a worker of each stage needs, if the groups have these `sizes`."""
        chunks: list[list[tuple[int, int, int]]] = [[] for _ in sizes]
        for chunk, ends in enumerate(pairwise(cuts)):
            stage = stage_of_chunk(chunk, len(sizes))
            chunks[stage].append((*ends, self._limit(len(cuts) - 2 - chunk, sizes[stage], share)))
        lockstep = len(cuts) - 1 == len(sizes) and self._is_lockstep(len(sizes), share)
        return [self._costs.worker_memory(own, lockstep) for own in chunks]

    def _limit(self, later_chunks: float, replicas: int, share: float) -> int:
        limit = self._traits.in_flight_limit(self._micro_batches, 1 + math.ceil(share * later_chunks))
        return min(limit, math.ceil(self._micro_batches / replicas))

    def _is_lockstep(self, stages: int, share: float) -> bool:
        return self._traits.in_flight_limit(self._micro_batches, 1 + math.ceil(share * (stages - 1))) == 1

    def _widest(self, memories: Sequence[int], stages: int, budget: Budget) -> tuple[Pipeline, int] | None:
        """The pipeline of so many `stages` with the most replicas. The workers with these `memories` join in turn."""

        def pipeline(replicas: int) -> Pipeline | None:
            budget.spend(_PACKING_WORK * stages)
            return self._packing.find_quickly(memories[replicas - 1 :: replicas][:stages])

        most = len(memories) // stages
        if not pipeline(most):
            most = bisect_left(range(1, most), True, key=lambda replicas: not pipeline(replicas))
        found = pipeline(most) if most else None
        return (found, most) if found else None

    def _cuts(
        self, pipeline: Pipeline, ranked: Sequence[WorkerSpec], replicas: int, budget: Budget
    ) -> Iterator[tuple[tuple[int, ...], float]]:
        """Balanced cuts for a few orders of the pipeline's groups, each with the in-flight share that it has room for.

        The first stages keep the most activations, and the last one often has a large head.
        """
        stages = len(pipeline.memories)
        groups = [ranked[stage * replicas : (stage + 1) * replicas] for stage in range(stages)]
        packed = list(groups)
        for group, stage in zip(groups, sorted(range(stages), key=lambda s: -pipeline.memories[s]), strict=True):
            packed[stage] = group
        spread = spread_places(self._costs.bytes_at_cut, max(PLACES, 2 * stages))
        places = tuple(sorted({*pipeline.cuts, *spread}))
        tables = self._tables(places)
        memory = lru_cache(maxsize=None)(lambda limit, lockstep: self._costs.memory(tables, limit, lockstep))
        for order in (groups, [*groups[1:], groups[0]], packed):
            speeds = [sum(worker.speed for worker in group) for group in order]
            for share in IN_FLIGHT_SHARES:
                budget.spend(_CUTTING_WORK * stages)
                limits = [self._limit(stages - 1 - stage, replicas, share) for stage in range(stages)]
                needs = [memory(limit, self._is_lockstep(stages, share)) for limit in limits]
                fitting = [need <= group[-1].memory for need, group in zip(needs, order, strict=True)]
                if cuts := cuts_for_groups(tables.seconds, fitting, speeds):
                    yield tuple(places[cut] for cut in cuts), share
                    if share <= 1:  # Lower limits would be much slower.
                        break

    def _fill(self, cuts: Sequence[int], share: float, ranked: Sequence[WorkerSpec], replicas: int) -> Iterator[Groups]:
        """Gives each stage two workers if it can, and each other worker to the busiest stage that it has room for."""
        stages, least = range(len(cuts) - 1), min(replicas, 2)
        needs = self.needs(cuts, [replicas] * len(stages), share)
        left, groups = list(reversed(ranked)), [list[WorkerSpec]() for _ in stages]
        for stage in sorted(stages, key=needs.__getitem__)[::-1]:
            first = bisect_left(left, needs[stage], key=lambda worker: worker.memory)
            groups[stage] = left[first : first + least]
            del left[first : first + least]
        if not all(groups):
            return
        if self._is_lockstep(len(stages), share):  # Groups of very unequal size would break the lockstep.
            yield [list(group) for group in groups]
        self._add_to_the_busiest(groups, stages, left, cuts, needs)
        yield groups

    def _add_to_the_busiest(
        self, groups: Groups, stages: Sequence[int], left: list[WorkerSpec], cuts: Sequence[int], needs: Sequence[float]
    ) -> None:
        """Gives each worker that is `left`, in the order of memory, to the busiest of the `stages` that it fits."""
        by_need = sorted(stages, key=needs.__getitem__)
        work = [self._costs.chunk(*ends).seconds for ends in pairwise(cuts)]
        speeds = [sum(worker.speed for worker in group) for group in groups]

        def urgency(stage: int) -> tuple[bool, float, int]:
            return len(groups[stage]) > 1, -work[stage] / speeds[stage], stage

        possible: list[tuple[bool, float, int]] = []
        for worker in left:  # The smallest go first, since they have the least choice.
            while by_need and needs[by_need[0]] <= worker.memory:
                heappush(possible, urgency(by_need.pop(0)))
            if possible:
                stage = possible[0][-1]
                groups[stage].append(worker)
                speeds[stage] += worker.speed
                heapreplace(possible, urgency(stage))

    def _reseat(
        self, groups: Groups, cuts: Sequence[int], needs: Sequence[float], reuse: Reuse, budget: Budget
    ) -> Groups:
        """Lets the workers of a site change places so that they can keep the state that they hold.

        The stage that needs the most chooses first. Whichever workers it takes, enough remain for the later ones.
        """
        stage_of = {worker: stage for stage, group in enumerate(groups) for worker in group}
        holdings = {worker.layer_states for worker in stage_of}
        budget.spend(_SEATING_WORK * len(stage_of))
        if not any(holdings):
            return groups
        seated, chunks = list(groups), chunks_by_stage(cuts, len(groups))
        for stage in sorted(range(len(groups)), key=lambda stage: -needs[stage]):
            reusable = {held: reuse(held, chunks[stage]) for held in holdings}
            able = [worker for worker in stage_of if worker.memory >= needs[stage]]
            budget.spend(len(able) / 2 + len(holdings))
            able.sort(key=lambda w: (-reusable[w.layer_states], bool(w.layer_states), stage_of[w] != stage))
            seats = Counter(worker.site for worker in groups[stage])
            seated[stage] = [w for site, count in seats.items() for w in [w for w in able if w.site == site][:count]]
            for worker in seated[stage]:
                del stage_of[worker]
        return seated


def _teams(sites: Sequence[Sequence[WorkerSpec]]) -> Iterator[Groups]:
    """The workers of a chain, in the order of its stretches.

    The smallest may make the pipeline too deep, so some chains lack them. Or they may fit only its last stages. So the
    pipeline can also turn round in the last site, and go back through the others on their small workers.
    """
    for team in teams_by_memory([*chain(*sites)]):
        floor = min(worker.memory for worker in team)
        large = [[worker for worker in site if worker.memory >= floor] for site in sites]
        small = [[worker for worker in site if worker.memory < floor] for site in sites]
        yield [*large[:-1], [*sites[-1]], *small[-2::-1]] if len(sites) > 1 else large


def teams_by_memory(workers: Sequence[WorkerSpec]) -> Iterator[list[WorkerSpec]]:
    """All the workers, those above the widest gap between their sizes, and all but the smallest third."""
    memories = sorted(worker.memory for worker in workers)
    _, above_the_gap = min(pairwise(memories), key=lambda gap: gap[0] / gap[1])
    for least in sorted({memories[0], above_the_gap, memories[len(memories) // 3]}):
        yield [worker for worker in workers if worker.memory >= least]
