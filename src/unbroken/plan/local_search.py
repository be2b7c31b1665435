"""Improves a candidate layout by small moves, each of which relieves its busiest stage."""

from collections.abc import Iterator

from unbroken.plan.candidate import CandidateLayout
from unbroken.plan.cost_model import CostModel
from unbroken.plan.costs import Floats
from unbroken.plan.cuts import proportional_cuts, smallest_dp_group
from unbroken.plan.objective import Objective

_MAX_MOVES = 8
_MOVE_SHARE = 1 / 32
"""A move takes this share of a chunk's layers, and at least one."""
_REGROUPING_WORK = 12
"""What a `Budget` is charged for one round of moves, for each worker of an average group."""


def local_search(
    start: CandidateLayout, cost_model: CostModel, objective: Objective, layer_seconds: Floats
) -> CandidateLayout:
    """Descends on step time alone, since a move may pay only after another. The objective picks from the path."""
    path, seconds = [start], objective.step_seconds(start)
    for _ in range(_MAX_MOVES):
        if objective.budget.is_spent:
            break
        objective.budget.spend(_REGROUPING_WORK * start.world_size / len(start.dp_groups))
        moves = sorted(_moves(path[-1], cost_model, layer_seconds), key=objective.seconds_ignoring_memory)
        timed = ((move, objective.step_seconds(move)) for move in moves[:8] if objective.fits(move))
        better = next((pair for pair in timed if pair[1] < 0.999 * seconds), None)
        if better is None:
            break
        path.append(better[0])
        seconds = better[1]
    return min(path, key=objective)


def _moves(candidate: CandidateLayout, cost_model: CostModel, layer_seconds: Floats) -> Iterator[CandidateLayout]:
    """Ways to relieve the busiest stage: give layers away, swap its slowest worker, take a worker, or cut anew."""
    loads, cuts, dp_groups = cost_model.loads(candidate)[0], candidate.cuts, candidate.dp_groups
    *others, busiest = sorted(range(len(loads)), key=loads.__getitem__)
    idlest = others[:3]
    for giver, (stage, (start, stop)) in enumerate(candidate.chunks()):
        if stage == busiest and stop - start > 1:
            count = max(int(_MOVE_SHARE * (stop - start)), 1)
            for taker in (chunk for chunk, other in enumerate(candidate.chunk_stages) if other in idlest):
                shifted = [cut + count * ((taker < i <= giver) - (giver < i <= taker)) for i, cut in enumerate(cuts)]
                yield CandidateLayout(shifted, dp_groups)
    busy = dp_groups[busiest].workers
    slow = min(busy, key=lambda worker: worker.speed)
    for stage in idlest:
        idle = dp_groups[stage].workers
        fast = max(idle, key=lambda worker: worker.speed)
        if fast.speed > slow.speed:
            swap = {slow.id: fast, fast.id: slow}
            swapped = {s: [swap.get(w.id, w) for w in dp_groups[s].workers] for s in (stage, busiest)}
            yield candidate.regrouped(swapped)
        if len(idle) > smallest_dp_group(candidate.world_size, len(dp_groups)):
            spare = min(reversed(idle), key=lambda worker: (bool(worker.layer_states), worker.speed))
            moved = candidate.regrouped({stage: [w for w in idle if w is not spare], busiest: [*busy, spare]})
            yield from (moved, _recut(moved, layer_seconds))
    yield _recut(candidate, layer_seconds)


def _recut(candidate: CandidateLayout, layer_seconds: Floats) -> CandidateLayout:
    speeds = [dp_group.total_speed for dp_group in candidate.dp_groups]
    cuts = proportional_cuts(layer_seconds, speeds, candidate.chunks_per_stage)
    return CandidateLayout(cuts, candidate.dp_groups)
