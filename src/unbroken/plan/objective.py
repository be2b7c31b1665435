"""What the planner minimizes: a candidate's step time, with penalties for its risks and for the state that it moves.

A penalty is a share of the step time.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from functools import cache
from itertools import accumulate, starmap

from unbroken.plan.budget import Budget
from unbroken.plan.candidate import CandidateLayout, StageChunks, WorkerSpec, chunks_by_stage
from unbroken.plan.cost_model import CostModel
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

TRANSFER_BYTES_PER_SECOND = 80e6
_PAYBACK_STEPS = 20
"""A state transfer has to pay for itself within this many steps."""
_PAYBACK_SECONDS_AFTER_A_LOSS = 10.0
"""Or sooner if workers were lost, since they usually return, and the state then moves back."""
_RESHAPE_PENALTY, _FRESH_START = 0.06, 1.5
"""For other numbers of stages or chunks, which the cost model compares less well.

There is none if the run grows this much, or if losses have left the old shape with a group of one.
"""
_TRANSFER_PENALTY = 0.02
"""For moving any state at all. It grows with the number of workers that move, as the time to quiesce does."""
_DRIFT_PENALTY = 0.04
"""For moving state between hosts. Their speeds drift, so a layout that suits them a little better will not last."""
_REGROWTH = 1.05
"""If the run has grown this much, that is the reason to move state, and not drift. It may be back from a loss."""
_REPAIR_PENALTY, _MIN_GROUP_PENALTY, _MAX_GROUP_PENALTY = 0.04, 0.005, 0.02
"""For each data-parallel group, divided among the workers that would repair a loss. So wide groups win ties."""
_CHUNK_PENALTY = 0.02
"""For each chunk per stage beyond the second. Those have lost every benchmark, by more than the cost model says."""
SINGLE_REPLICA_PENALTY = 0.25
"""For a data-parallel group of one, whose failure sends the run back to its last checkpoint."""
_PAIR_PENALTY = 0.03
"""For a group of two. One loss halves its speed, and leaves its layers on a single worker."""
_ONE_RACK_PENALTY = 1.0
"""For a group in one rack, if there are two. Whoever names racks expects to lose one."""
_LAST_COPY_PENALTY = 1.0
"""For making a layer state's last holder free it. Workers then wait for each other, and keep no spare copy."""
_FIT_WORK, _LIMITS_WORK, _PREDICTION_WORK, _SITES_WORK, _HOLDING_WORK = 2, 10, 9, 6, 2
"""What a `Budget` is charged for each chunk of a candidate, and for each set of layer states that a group holds."""


class Objective:
    """Scores candidate layouts for one set of workers, in seconds. Lower is better. `budget` pays for it."""

    def __init__(
        self,
        profile: JobProfile,
        costs: Costs,
        cost_model: CostModel,
        workers: Sequence[WorkerSpec],
        previous: Layout | None,
        budget: Budget,
    ) -> None:
        self.budget = budget
        budget.spend(len(workers))
        self._prediction_work = _PREDICTION_WORK + _SITES_WORK * (len({worker.site for worker in workers}) > 1)
        growth = len(workers) / len(previous.workers) if previous else math.inf
        self.is_fresh_start = growth >= _FRESH_START
        is_worth_keeping = previous and not self.is_fresh_start and min(map(len, previous.dp_groups)) > 1
        self._shape = (len(previous.dp_groups), len(previous.chunks)) if previous and is_worth_keeping else None
        self._drift_penalty = _DRIFT_PENALTY * (len({worker.host for worker in workers}) > 1 and growth < _REGROWTH)
        self.has_racks = len({worker.rack for worker in workers} - {None}) > 1
        self._payback_seconds = _PAYBACK_SECONDS_AFTER_A_LOSS if growth < 1 else math.inf
        self._profile, self._costs, self._cost_model = profile, costs, cost_model
        self._held = frozenset[str]().union(*{worker.layer_states for worker in workers})
        self._everything = frozenset(profile.layer_states())
        memory = min(worker.memory for worker in workers)
        self._memory_is_tight = bool(self._held) and costs.loading_memory(self._held, self._everything) > memory
        """Whether a worker might have to free its old layer states to load its new ones."""
        # Most workers hold the same layer states as some other, and most candidates share chunks.
        self._held_layers, self._kept = cache(self._index_held_layers), cache(self._kept_while_loading)
        self.reusable_bytes = cache(self._reusable_bytes)
        self._needed, self._scores = cache(self._layer_states), cache(self._score)

    def __call__(self, candidate: CandidateLayout) -> float:
        return self._scores(candidate)

    def fits(self, candidate: CandidateLayout) -> bool:
        """Whether the score is finite."""
        self.budget.spend(_FIT_WORK * len(candidate.cuts))
        return self._cost_model.fits(candidate)

    def step_seconds(self, candidate: CandidateLayout) -> float:
        """Without any penalty."""
        self.budget.spend((_LIMITS_WORK + self._prediction_work) * len(candidate.cuts))
        return self._cost_model.step_seconds(candidate)

    def seconds_ignoring_memory(self, candidate: CandidateLayout) -> float:
        self.budget.spend(self._prediction_work * len(candidate.cuts))
        return self._cost_model.seconds_ignoring_memory(candidate)

    def _reusable_bytes(self, held: frozenset[str], chunks: StageChunks) -> int:
        """What a worker with these `held` layer states need not be sent. Even a layer with no state counts one byte."""
        layers, totals = self._held_layers(held)
        return sum(totals[bisect_left(layers, stop)] - totals[bisect_left(layers, start)] for start, stop in chunks)

    def _score(self, candidate: CandidateLayout) -> float:
        dp_groups = candidate.dp_groups
        smallest = min(dp_group.size for dp_group in dp_groups)
        repairs = (_REPAIR_PENALTY / max(dp_group.size - 1, 1) for dp_group in dp_groups)
        seconds = self.step_seconds(candidate)
        seconds *= 1 + sum(min(max(penalty, _MIN_GROUP_PENALTY), _MAX_GROUP_PENALTY) for penalty in repairs)
        seconds *= 1 + _CHUNK_PENALTY * max(candidate.chunks_per_stage - 2, 0)
        seconds *= 1 + SINGLE_REPLICA_PENALTY * (smallest == 1)
        seconds *= 1 + _PAIR_PENALTY * (smallest <= 2)
        if self.has_racks and any(dp_group.is_in_one_rack for dp_group in dp_groups):
            seconds *= 1 + _ONE_RACK_PENALTY
        seconds *= 1 + _RESHAPE_PENALTY * (self._shape not in (None, (len(dp_groups), len(candidate.chunk_stages))))

        stages = list(zip(dp_groups, chunks_by_stage(candidate.cuts, len(dp_groups)), strict=True))
        if self._memory_is_tight and seconds < math.inf:
            moves = [(*holder, chunks) for group, chunks in stages for holder in group.largest_holders.items()]
            seconds *= 1 + _LAST_COPY_PENALTY * bool(self._held.difference(*starmap(self._kept, moves)))
        transfers = [
            (self._missing_bytes(held, chunks), workers)
            for group, chunks in stages
            for held, workers in group.holdings.items()
        ]
        self.budget.spend(_HOLDING_WORK * len(transfers))
        largest = max((size for size, _ in transfers), default=0)
        receivers = sum(workers for size, workers in transfers if size)
        if largest:
            seconds *= 1 + self._drift_penalty + _TRANSFER_PENALTY * quiesce_seconds(receivers) / quiesce_seconds(1)
        steps = max(self._payback_seconds / seconds, 1) if seconds < math.inf else 1
        return seconds + largest / TRANSFER_BYTES_PER_SECOND / min(steps, _PAYBACK_STEPS)

    def _index_held_layers(self, held: frozenset[str]) -> tuple[list[int], list[int]]:
        """The layers among these layer states in ascending order, and the running total of their bytes."""
        layers = sorted(int(name) for name in held if name.isdigit())
        return layers, list(accumulate((1 + self._profile.layers[index].cost.state for index in layers), initial=0))

    def _missing_bytes(self, held: frozenset[str], chunks: StageChunks) -> int:
        return self.reusable_bytes(self._everything, chunks) - self.reusable_bytes(held, chunks)

    def _kept_while_loading(self, held: frozenset[str], memory: int, chunks: StageChunks) -> frozenset[str]:
        """Which of its `held` layer states a worker can keep while it loads these chunks."""
        needed = self._needed(chunks)
        self.budget.spend(_HOLDING_WORK + (len(held) + len(needed)) / 8)
        all_fit = needed <= held or self._costs.loading_memory(held, needed - held) <= memory
        return held if all_fit else held & needed

    def _layer_states(self, chunks: StageChunks) -> frozenset[str]:
        return frozenset(self._profile.layer_states(tuple(index for ends in chunks for index in range(*ends))))
