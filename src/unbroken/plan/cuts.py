"""First guesses at where to cut the model and how large to make the pools, for workers that are all alike."""

import bisect
import math
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy

from unbroken.plan.costs import Costs, Table
from unbroken.plan.drafts import stage_of_span


def balanced_cuts(
    costs: Costs, windows: Sequence[int], workers: int, memory: int, batches: int
) -> tuple[int, ...] | None:
    """One span for each window, such that the busiest worker has least to do. None if no cuts fit the memory."""
    seconds = numpy.maximum(costs.seconds, 1e-12)
    allowed = [numpy.triu(costs.memory(window) <= memory, k=1) for window in windows]
    smallest = smallest_pool(workers, len(windows))
    evenness = (seconds / seconds.max()) ** 2 / 2  # Decides among cuts that need equally many workers.
    low, high, best = 0.0, 2 * seconds.max() * batches, None
    for _ in range(12 + workers.bit_length()):
        limit = high if best is None else (low + high) / 2
        quota = numpy.minimum(limit // seconds, batches)
        needs = numpy.where(quota > 0, numpy.ceil(batches / numpy.maximum(quota, 1)), numpy.inf)
        cuts, needed = _cheapest(
            [numpy.where(ok, numpy.maximum(needs, smallest) + evenness, numpy.inf) for ok in allowed]
        )
        if needed < workers + 1:
            high, best = limit, cuts
        elif best is None:
            return None
        else:
            low = limit
    return best


def pool_sizes(costs: Costs, cuts: Sequence[int], stages: int, workers: int, batches: int) -> list[int]:
    work = [0.0] * stages
    for span, ends in enumerate(pairwise(cuts)):
        work[stage_of_span(span, stages)] += costs.seconds[ends]
    sizes = [smallest_pool(workers, stages)] * stages
    for _ in range(workers - sum(sizes)):
        # A pool with a worker for every micro-batch gains nothing from another.
        sizes[max(range(stages), key=lambda s: (work[s] / sizes[s] if sizes[s] < batches else 0, -sizes[s]))] += 1
    return sizes


def proportional_cuts(seconds: Sequence[float], capacities: Sequence[float], laps: int) -> tuple[int, ...]:
    """`laps` spans for each stage, each with its stage's share of the time."""
    shares = list(accumulate(capacities[stage_of_span(s, len(capacities))] for s in range(laps * len(capacities))))
    middles = [end - own / 2 for end, own in zip(accumulate(seconds), seconds, strict=True)]
    cuts = [0]
    for span, share in enumerate(shares[:-1], start=1):
        nearest = bisect.bisect(middles, math.fsum(seconds) * share / shares[-1])
        cuts.append(min(max(nearest, cuts[-1] + 1), len(seconds) - (len(shares) - span)))
    return (*cuts, len(seconds))


def smallest_pool(workers: int, stages: int) -> int:
    """Two if possible, so that one death costs no restore."""
    return 2 if workers >= 2 * stages else 1


def _cheapest(tables: Sequence[Table]) -> tuple[tuple[int, ...], float]:
    """The cuts with the least sum of one entry [start, stop] from each table, and that sum."""
    best, starts = tables[0][0], []
    for table in tables[1:]:
        through = best[:, None] + table
        best = through.min(axis=0)
        starts.append(through.argmin(axis=0))
    cuts = [len(best) - 1]
    for start in reversed(starts):
        cuts.append(int(start[cuts[-1]]))
    return (0, *reversed(cuts)), float(best[-1])
