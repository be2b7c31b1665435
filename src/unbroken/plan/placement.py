"""Gives workers their places in a candidate layout, so that they keep as much of their state and ranks as they can."""

from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from itertools import chain, product

from unbroken.plan.candidate import CandidateGroup, CandidateLayout, WorkerSpec, chunks_by_stage
from unbroken.plan.cuts import smallest_dp_group, two_way_shares
from unbroken.plan.layout import Layout
from unbroken.plan.objective import Objective
from unbroken.plan.sites import seats_in_turn
from unbroken.preflight.profile import JobProfile

Seating = Callable[[Sequence[int], Sequence[int]], list[list[int]]]
"""Given the sizes of the sites and of the groups, says how many workers of each site go to each group."""
_GROUP_WORK = 15
"""What a `Budget` is charged for placing a group, besides its workers."""


class Placement:
    def __init__(self, profile: JobProfile, min_stages: int, max_stages: int) -> None:
        self._profile, self._micro_batches = profile, profile.order.micro_batches
        self._min_stages, self._max_stages = min_stages, max_stages

    def adapt(
        self, previous: Layout, workers: Sequence[WorkerSpec], needs: Sequence[float] = ()
    ) -> CandidateLayout | None:
        """The previous layout without the workers that have left, and with each new worker where it helps most.

        A worker goes only to a stage for which it has the memory that `needs` gives, and otherwise stays a spare.
        It prefers the stages that are in its site already, and of those the ones that have a micro-batch for it.
        If none has, it can still be a stage's second or third machine.
        """
        if not self._min_stages <= previous.stages <= min(self._max_stages, len(workers)):
            return None
        unplaced, stages = {worker.id: worker for worker in workers}, range(len(previous.dp_groups))
        dp_groups = [[unplaced.pop(w) for w in dp_group if w in unplaced] for dp_group in previous.dp_groups]
        work = [sum(self._profile.layers[index].seconds for index in previous.layers_of(stage)) for stage in stages]
        if previous.bidirectional:
            shares = two_way_shares(len(stages), len(workers), self._micro_batches)
            work = [seconds * share for seconds, share in zip(work, shares, strict=True)]
        needed = [set(map(str, previous.layers_of(stage))) for stage in stages]
        speeds = [sum(worker.speed for worker in dp_group) for dp_group in dp_groups]
        needs = needs or [0.0] * len(stages)
        sites = [{worker.site for worker in dp_group} for dp_group in dp_groups]
        for worker in sorted(unplaced.values(), key=lambda worker: worker.memory):  # The smallest have least choice.
            possible = [stage for stage in stages if needs[stage] <= worker.memory]
            if nearby := [stage for stage in possible if worker.site in sites[stage] or not sites[stage]] or possible:
                with_work = [stage for stage in nearby if len(dp_groups[stage]) < self._micro_batches]
                best = with_work or [s for s in nearby if _needs_the_machine(dp_groups[s], worker)] or nearby
                stage = max(best, key=lambda s: (needed[s] <= worker.layer_states, work[s] / (speeds[s] or 1e-9)))
                dp_groups[stage].append(worker)
                speeds[stage] += worker.speed
                sites[stage].add(worker.site)
        placed = sum(map(len, dp_groups))
        for least in range(1, smallest_dp_group(placed, len(dp_groups)) + 1):
            while _move_a_worker(dp_groups, needs, least):
                pass
        if not all(dp_groups) or placed < previous.stages:
            return None
        ranks = ranks_in(previous)
        return CandidateLayout(previous.cuts, [self.keep_ranks(dp_group, ranks) for dp_group in dp_groups])

    def place(
        self,
        sites: Sequence[Sequence[WorkerSpec]],
        objective: Objective,
        ranks: Mapping[str, int],
        cuts: Sequence[int],
        sizes: Sequence[int],
        seating: Seating = seats_in_turn,
    ) -> CandidateLayout:
        """Fills groups of these `sizes` with each site's workers, so that they reuse the most of their state."""
        dp_groups: list[list[WorkerSpec]] = [[] for _ in sizes]
        stages = chunks_by_stage(cuts, len(sizes))
        objective.budget.spend(_GROUP_WORK * len(sizes) + sum(sizes))
        for workers, seats in zip(sites, seating([*map(len, sites)], sizes), strict=True):
            unplaced: dict[frozenset[str], deque[int]] = defaultdict(deque)
            for index, worker in enumerate(workers):
                unplaced[worker.layer_states].append(index)
            objective.budget.spend(len(unplaced) * sum(map(bool, seats)))
            by_reuse = defaultdict(list)
            for stage, chunks in enumerate(stages):
                for held, indices in unplaced.items() if seats[stage] else ():
                    by_reuse[-objective.reusable_bytes(held, chunks), stage].append(indices)
            for (_, stage), queues in sorted(by_reuse.items()):
                for index in sorted(chain(*queues))[: seats[stage]]:
                    dp_groups[stage].append(workers[index])
                    unplaced[workers[index].layer_states].popleft()
                    seats[stage] -= 1
        return CandidateLayout(cuts, [self.keep_ranks(dp_group, ranks) for dp_group in dp_groups])

    def keep_ranks(self, workers: Sequence[WorkerSpec], ranks: Mapping[str, int]) -> CandidateGroup:
        """Orders a group so that workers keep their previous `ranks`, and so their pipeline neighbours."""
        if not ranks:
            return CandidateGroup(workers, self._micro_batches)
        kept: dict[int, WorkerSpec] = {}
        size = len(workers)
        rest = [w for w in workers if ranks.get(w.id, size) >= size or kept.setdefault(ranks[w.id], w) is not w]
        return CandidateGroup([kept.get(rank) or rest.pop(0) for rank in range(size)], self._micro_batches)


def _needs_the_machine(dp_group: Sequence[WorkerSpec], worker: WorkerSpec) -> bool:
    machines = {member.host_name for member in dp_group}
    return len(machines) < 3 and worker.host_name not in machines


def _move_a_worker(dp_groups: Sequence[list[WorkerSpec]], needs: Sequence[float], least: int) -> bool:
    """Moves a worker that has the memory to a group of fewer than `least`, from one with more. False if none can go."""
    by_size = sorted(range(len(dp_groups)), key=lambda stage: len(dp_groups[stage]))
    donors = sorted((dp_group for dp_group in dp_groups if len(dp_group) > least), key=len, reverse=True)
    small = [stage for stage in by_size if len(dp_groups[stage]) < least]
    for may_cross, stage, donor in product((False, True), small, donors):
        sites = {worker.site for worker in dp_groups[stage]}
        if able := [w for w in donor if w.memory >= needs[stage] and (may_cross or w.site in sites or not sites)]:
            donor.remove(able[-1])
            dp_groups[stage].append(able[-1])
            return True
    return False


def ranks_in(layout: Layout | None) -> dict[str, int]:
    return {worker: rank for group in (layout.dp_groups if layout else ()) for rank, worker in enumerate(group)}
