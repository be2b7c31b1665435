"""What the planner minimizes: a candidate's step time, with penalties for its risks and for the state that it moves.

A penalty is a share of the step time.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cache

from unbroken.plan.candidate import CandidateLayout, WorkerSpec, layers_by_stage
from unbroken.plan.cost_model import CostModel
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.preflight.profile import JobProfile

_TRANSFER_BYTES_PER_SECOND = 80e6
_PAYBACK_STEPS = 20
"""A state transfer has to pay for itself within this many steps."""
_TRANSFER_PENALTY = 0.02
"""For moving any state at all. It grows with the number of workers that move, as the time to quiesce does."""
_STAGE_PENALTY, _LARGE_DP_GROUP = 0.02, 6
"""For each stage, so that fewer stages win a close race. A quarter of that if every group is this large anyway."""
_CHUNK_PENALTY = 0.02
"""For each chunk per stage beyond the second. Those have lost every benchmark, by more than the cost model says."""
SINGLE_REPLICA_PENALTY = 0.25
"""For a data-parallel group of one, whose failure sends the run back to its last checkpoint."""
_LAST_COPY_PENALTY = 1.0
"""For making a layer state's last holder free it. Workers then wait for each other, and keep no spare copy."""


class Objective:
    """Scores candidate layouts for one set of workers, in seconds. Lower is better."""

    def __init__(self, profile: JobProfile, costs: Costs, cost_model: CostModel, workers: Sequence[WorkerSpec]) -> None:
        self._profile, self._costs, self._cost_model = profile, costs, cost_model
        self._held = frozenset[str]().union(*(worker.layer_states for worker in workers))
        memory = min(worker.memory for worker in workers)
        self._memory_is_tight = bool(self._held) and costs.loading_memory(self._held, profile.layer_states()) > memory
        """Whether a worker might have to free its old layer states to load its new ones."""
        # Most workers hold the same layer states as some other, and most candidates share chunks.
        self._missing, self._kept = cache(self._missing_bytes), cache(self._kept_while_loading)

    def __call__(self, candidate: CandidateLayout) -> float:
        dp_groups = candidate.dp_groups
        smallest = min(dp_group.size for dp_group in dp_groups)
        stage_penalty = _STAGE_PENALTY if smallest < _LARGE_DP_GROUP else _STAGE_PENALTY / 4
        seconds = self._cost_model.step_seconds(candidate) * (1 + stage_penalty * len(dp_groups))
        seconds *= 1 + _CHUNK_PENALTY * max(candidate.chunks_per_stage - 2, 0)
        seconds *= 1 + SINGLE_REPLICA_PENALTY * (smallest == 1)

        layers = layers_by_stage(candidate.cuts, len(dp_groups))
        placed = [(worker, stage) for stage, dp_group in enumerate(dp_groups) for worker in dp_group.workers]
        if self._memory_is_tight:
            kept = (self._kept(worker.layer_states, worker.memory, layers[stage]) for worker, stage in placed)
            seconds *= 1 + _LAST_COPY_PENALTY * bool(self._held.difference(*kept))
        alike = Counter((worker.layer_states, stage) for worker, stage in placed if worker.layer_states)
        transfers = [(self._missing(held, layers[stage]), workers) for (held, stage), workers in alike.items()]
        largest = max((size for size, _ in transfers), default=0)
        receivers = sum(workers for size, workers in transfers if size)
        seconds *= 1 + _TRANSFER_PENALTY * (largest > 0) * quiesce_seconds(receivers) / quiesce_seconds(1)
        return seconds + largest / _TRANSFER_BYTES_PER_SECOND / _PAYBACK_STEPS

    def _missing_bytes(self, held: frozenset[str], layers: tuple[int, ...]) -> int:
        return sum(transfer_bytes(self._profile, index) for index in layers if str(index) not in held)

    def _kept_while_loading(self, held: frozenset[str], memory: int, layers: tuple[int, ...]) -> frozenset[str]:
        """Which of its `held` layer states a worker can keep while it loads these layers."""
        needed = frozenset(self._profile.layer_states(layers))
        all_fit = needed <= held or self._costs.loading_memory(held, needed - held) <= memory
        return held if all_fit else held & needed


def transfer_bytes(profile: JobProfile, layer: int) -> int:
    """The cost of moving a layer to another worker. Never 0, since even a layer with no state has to be built."""
    return 1 + profile.layers[layer].cost.state
