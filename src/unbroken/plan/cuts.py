"""First guesses at where to cut the model and how large to make the data-parallel groups, for identical workers."""

import bisect
import math
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy

from unbroken.plan.costs import Costs, Table
from unbroken.plan.schedule import stage_of_chunk


def balanced_cuts(
    costs: Costs, in_flight_limits: Sequence[int], workers: int, memory: int, micro_batches: int
) -> tuple[int, ...] | None:
    """Cuts one chunk for each in-flight limit so that the busiest worker has least to do. None if no cuts fit `memory`.

    This is a binary search on the busiest worker's seconds. Each trial finds the cuts that need the fewest workers.
    """
    seconds = numpy.maximum(costs.seconds, 1e-12)
    lockstep = max(in_flight_limits) == 1
    fitting = [numpy.triu(costs.memory(limit, lockstep) <= memory, k=1) for limit in in_flight_limits]
    smallest = smallest_dp_group(workers, len(in_flight_limits))
    tie_break = (seconds / seconds.max()) ** 2 / 2  # Prefers even cuts among those that need equally many workers.
    low, high, best = 0.0, 2 * seconds.max() * micro_batches, None
    for _ in range(12 + workers.bit_length()):
        time_limit = high if best is None else (low + high) / 2
        quota = numpy.minimum(time_limit // seconds, micro_batches)
        replicas = numpy.where(quota > 0, numpy.ceil(micro_batches / numpy.maximum(quota, 1)), numpy.inf)
        chunk_costs = numpy.maximum(replicas, smallest) + tie_break
        cuts, workers_needed = _cheapest_cuts([numpy.where(fits, chunk_costs, numpy.inf) for fits in fitting])
        if workers_needed < workers + 1:
            high, best = time_limit, cuts
        elif best is None:
            return None
        else:
            low = time_limit
    return best


def dp_group_sizes(costs: Costs, cuts: Sequence[int], workers: int, micro_batches: int) -> tuple[int, ...]:
    """Divides the workers among stages of one chunk each, always giving the next worker to the busiest stage."""
    work = [costs.seconds[ends] for ends in pairwise(cuts)]
    sizes = [smallest_dp_group(workers, len(work))] * len(work)

    def need(stage: int) -> tuple[float, int]:
        """A group that has a worker for every micro-batch gains nothing from another."""
        return work[stage] / sizes[stage] if sizes[stage] < micro_batches else 0, -sizes[stage]

    for _ in range(workers - sum(sizes)):
        sizes[max(range(len(work)), key=need)] += 1
    return tuple(sizes)


def proportional_cuts(
    seconds: Sequence[float], stage_speeds: Sequence[float], chunks_per_stage: int
) -> tuple[int, ...]:
    """Cuts layers that take these `seconds` so that each chunk's time is in proportion to the speed of its stage."""
    stages = len(stage_speeds)
    shares = list(accumulate(stage_speeds[stage_of_chunk(c, stages)] for c in range(chunks_per_stage * stages)))
    midpoints = [end - duration / 2 for end, duration in zip(accumulate(seconds), seconds, strict=True)]
    cuts = [0]
    for chunk, share in enumerate(shares[:-1], start=1):
        nearest = bisect.bisect(midpoints, math.fsum(seconds) * share / shares[-1])
        cuts.append(min(max(nearest, cuts[-1] + 1), len(seconds) - (len(shares) - chunk)))
    return (*cuts, len(seconds))


def smallest_dp_group(workers: int, stages: int) -> int:
    """Two replicas of each stage if there are enough workers, so that losing one worker needs no checkpoint."""
    return 2 if workers >= 2 * stages else 1


def _cheapest_cuts(chunk_costs: Sequence[Table]) -> tuple[tuple[int, ...], float]:
    """The cuts with the least total cost, and that cost, by dynamic programming over one table for each chunk."""
    best, starts = chunk_costs[0][0], []
    for table in chunk_costs[1:]:
        totals = best[:, None] + table
        best = totals.min(axis=0)
        starts.append(totals.argmin(axis=0))
    cuts = [len(best) - 1]
    for start in reversed(starts):
        cuts.append(int(start[cuts[-1]]))
    return (0, *reversed(cuts)), float(best[-1])
