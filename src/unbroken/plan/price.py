"""What the planner minimises: a draft's step time, with surcharges for its risks and for the state that it moves."""

from collections import Counter
from collections.abc import Sequence
from functools import cache

from unbroken.exact.facts import Facts
from unbroken.plan.costs import Costs, halt_seconds
from unbroken.plan.drafts import Candidate, Draft, Forecast

_MOVED_BYTES_PER_SECOND = 80e6
_HORIZON = 20
"""Steps within which moving state has to pay for itself."""
_MOVE = 0.02
"""The least that any move of state has to gain, as a share of the step. It grows as a halt does with those who move."""
_EXTRA_STAGE = 0.02
"""The price of each stage, so that fewer win a close race. It falls to a quarter where pools are large anyway."""
_LARGE_POOL = 6
_EXTRA_LAP = 0.02
"""The price of each model chunk of a stage beyond its second. Those have lost every race, by more than was forecast."""
LONE_HOLDER = 0.25
"""The price of a pool of one, whose loss sends the run back to its last save."""
_LAST_COPY = 1.0
"""The price of a move in which a part's last holder has to free it. Any halt then sends the run back to its save."""


class Price:
    def __init__(self, facts: Facts, costs: Costs, forecast: Forecast, workers: Sequence[Candidate]) -> None:
        self._facts, self._costs, self._forecast = facts, costs, forecast
        self._held = frozenset[str]().union(*(worker.parts for worker in workers))
        least = min(worker.memory for worker in workers)
        self._tight = bool(self._held) and costs.loading_memory(self._held, facts.parts()) > least
        """Whether a worker might have to free its old parts to load its new ones."""
        # Most workers hold the same as some other, and most drafts share spans.
        self._missing, self._kept = cache(self._missing_bytes), cache(self._kept_parts)

    def __call__(self, draft: Draft) -> float:
        """In seconds."""
        each = _EXTRA_STAGE if min(len(pool.workers) for pool in draft.pools) < _LARGE_POOL else _EXTRA_STAGE / 4
        seconds = self._forecast.seconds(draft) * (1 + each * len(draft.pools))
        seconds *= 1 + _EXTRA_LAP * max(len(draft.stages) / len(draft.pools) - 2, 0)
        seconds *= 1 + LONE_HOLDER * any(len(pool.workers) == 1 for pool in draft.pools)
        layers = [draft.layers_of(stage) for stage in range(len(draft.pools))]
        seats = [(worker, stage) for stage, pool in enumerate(draft.pools) for worker in pool.workers]
        if self._tight:
            safe = (self._kept(worker.parts, worker.memory, layers[stage]) for worker, stage in seats)
            seconds *= 1 + _LAST_COPY * bool(self._held.difference(*safe))
        holdings = Counter((worker.parts, stage) for worker, stage in seats if worker.parts)
        moves = [(self._missing(parts, layers[stage]), count) for (parts, stage), count in holdings.items()]
        most, movers = max((size for size, _ in moves), default=0), sum(count for size, count in moves if size)
        seconds *= 1 + _MOVE * (most > 0) * halt_seconds(movers) / halt_seconds(1)
        return seconds + most / _MOVED_BYTES_PER_SECOND / _HORIZON

    def _missing_bytes(self, parts: frozenset[str], layers: tuple[int, ...]) -> int:
        return sum(move_size(self._facts, index) for index in layers if str(index) not in parts)

    def _kept_parts(self, parts: frozenset[str], memory: int, layers: tuple[int, ...]) -> frozenset[str]:
        """Those of its `parts` that a worker can hold on to while it loads these layers."""
        needed = frozenset(self._facts.parts(layers))
        roomy = needed <= parts or self._costs.loading_memory(parts, needed - parts) <= memory
        return parts if roomy else parts & needed


def move_size(facts: Facts, layer: int) -> int:
    """Never 0, since even a layer with no state has to be built."""
    return 1 + facts.layers[layer].cost.state
