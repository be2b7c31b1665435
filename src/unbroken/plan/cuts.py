"""First guesses at where to cut the model and how large to make the data-parallel groups."""

import bisect
import heapq
import math
from collections.abc import Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy
from numpy.typing import NDArray

from unbroken.plan.candidate import chunks_by_stage
from unbroken.plan.costs import Costs, Floats
from unbroken.plan.schedule import stage_of_chunk

PLACES = 64
"""A deeper model is searched at only about this many places. The planner's local search then moves single cuts."""
_TILT_MICRO_BATCHES, _STEEPEST_TILT = 0.35, 0.02
"""A two-way group's workers should have this much less work than those of the group before, and at most this share."""


class CutSearch:
    """Finds cuts with one chunk a stage, for workers of one memory size.

    Its tables grow with the square of the places where it may cut. So in a deep model it takes only some places,
    which always include those of a pipeline with the fewest stages that fit.
    """

    def __init__(self, costs: Costs, memory: int, lowest_limit: int, min_stages: int) -> None:
        """`lowest_limit` is the lowest in-flight limit that the schedule can run with."""
        self._costs, self._memory, self._lowest_limit, self._min_stages = costs, memory, lowest_limit, min_stages
        tightest = self._fewest_cuts()
        spread = spread_places(costs.bytes_at_cut, max(PLACES, 2 * min_stages, len(tightest)))
        self._places = sorted({*tightest, *spread})
        self._chunks = costs.chunks_between(self._places)
        self._fitting = cache(self._fitting_chunks)

    def least_stages(self) -> int | None:
        """The fewest stages, from `min_stages` up, with which the model fits. None if it never does."""
        fits = self._fitting(self._lowest_limit, self._lowest_limit == 1)
        reached = fits[0]
        for stages in range(1, len(self._places)):
            if reached[-1] and stages >= self._min_stages:
                return stages
            reached = fits[reached].any(axis=0)
        return None

    def balanced(self, in_flight_limits: Sequence[int], workers: int, micro_batches: int) -> tuple[int, ...] | None:
        """Cuts one chunk for each in-flight limit so that the busiest worker has least to do. None if no cuts fit.

        This is a binary search on the busiest worker's seconds. Each trial finds the cuts that need the fewest workers.
        """
        options = _options([self._fitting(limit, max(in_flight_limits) == 1) for limit in in_flight_limits])
        if not options:
            return None
        seconds = numpy.maximum(self._chunks.seconds, 1e-12)
        smallest = smallest_dp_group(workers, len(in_flight_limits))
        tie_break = (seconds / seconds.max()) ** 2 / 2  # Prefers even cuts among those that need equally many workers.
        low, high, best = 0.0, 2 * seconds.max() * micro_batches, None
        for _ in range(12 + workers.bit_length()):
            time_limit = high if best is None else (low + high) / 2
            quota = numpy.minimum(time_limit // seconds, micro_batches)
            replicas = numpy.where(quota > 0, numpy.ceil(micro_batches / numpy.maximum(quota, 1)), numpy.inf)
            chunk_costs = numpy.maximum(replicas, smallest) + tie_break
            cuts, workers_needed = _cheapest_cuts([chunk_costs] * len(options), options)
            if workers_needed < workers + 1:
                high, best = time_limit, tuple(self._places[cut] for cut in cuts)
            elif best is None:
                return None
            else:
                low = time_limit
        return best

    def _fitting_chunks(self, in_flight_limit: int, lockstep: bool) -> NDArray[numpy.bool]:
        return numpy.triu(self._costs.memory(self._chunks, in_flight_limit, lockstep) <= self._memory, k=1)

    def _fewest_cuts(self) -> list[int]:
        """The cuts of a pipeline with the fewest stages that fit, by breadth-first search. Empty if there is none."""
        costs, limit, sizes = self._costs, self._lowest_limit, numpy.array(self._costs.bytes_at_cut)
        reached_from, starts = numpy.full(len(sizes), -1), [0]
        while starts and reached_from[-1] < 0:
            unreached = reached_from < 0
            for start in starts:
                fits = costs.memory(costs.chunks_from(start), limit, limit == 1) <= self._memory
                later = reached_from[start + 1 :]
                later[fits & (later < 0)] = start
            # The next chunk had best start as late as it can, unless an earlier start gives it a smaller input.
            starts = []
            for place in numpy.flatnonzero(unreached & (reached_from >= 0))[::-1].tolist():
                if not starts or sizes[place] < sizes[starts[-1]]:
                    starts.append(place)
        cuts = [len(sizes) - 1]
        while cuts[-1] > 0:
            cuts.append(int(reached_from[cuts[-1]]))
        return cuts[::-1] if cuts[-1] == 0 else []


def cuts_for_groups(seconds: Floats, fitting: Sequence[NDArray[numpy.bool]], speeds: Sequence[float]) -> list[int]:
    """Cuts one chunk for each group, as nearly in proportion to their `speeds` as fits. Empty if no cuts fit.

    `seconds` and each group's table in `fitting` are indexed by two places, and the cuts are places too.
    """
    options = _options([numpy.triu(fits, k=1) for fits in fitting])
    # The sum of this power is least if all groups take equally long, and is dominated by the busiest otherwise.
    power = (seconds / max(seconds.max(), 1e-12)) ** 4
    return _cheapest_cuts([power / speed**3 for speed in speeds], options)[0] if options else []


def dp_group_sizes(costs: Costs, cuts: Sequence[int], stages: int, workers: int, micro_batches: int) -> tuple[int, ...]:
    """Divides the workers among the stages, always giving the next worker to the busiest stage."""
    work = [sum(costs.chunk(*ends).seconds for ends in chunks) for chunks in chunks_by_stage(cuts, stages)]
    sizes = [smallest_dp_group(workers, len(work))] * len(work)

    def urgency(stage: int) -> tuple[float, int, int]:
        """Lowest for the busiest stage. A group that has a worker for every micro-batch gains nothing from another."""
        return -work[stage] / sizes[stage] if sizes[stage] < micro_batches else 0, sizes[stage], stage

    queue = sorted(map(urgency, range(len(work))))
    for _ in range(workers - sum(sizes)):
        busiest = queue[0][-1]
        sizes[busiest] += 1
        heapq.heapreplace(queue, urgency(busiest))
    return tuple(sizes)


def proportional_cuts(seconds: Floats, stage_speeds: Sequence[float], chunks_per_stage: int) -> tuple[int, ...]:
    """Cuts layers that take these `seconds` so that each chunk's time is in proportion to the speed of its stage."""
    stages = len(stage_speeds)
    shares = list(accumulate(stage_speeds[stage_of_chunk(c, stages)] for c in range(chunks_per_stage * stages)))
    midpoints, total = numpy.cumsum(seconds) - seconds / 2, math.fsum(seconds.tolist())
    cuts = [0]
    for chunk, share in enumerate(shares[:-1], start=1):
        nearest = bisect.bisect(midpoints, total * share / shares[-1])
        cuts.append(min(max(nearest, cuts[-1] + 1), len(seconds) - (len(shares) - chunk)))
    return (*cuts, len(seconds))


def two_way_shares(groups: int, workers: int, micro_batches: int) -> list[float]:
    """The relative capacity that each group of a bidirectional pipeline should have for its work.

    A later group gets its first input later, and its last gradients have further to go. See journal/work-stealing.md.
    """
    quota = micro_batches * groups / workers
    tilt = min(_TILT_MICRO_BATCHES / quota, _STEEPEST_TILT)
    return [1 + tilt * group for group in range(groups)]


def smallest_dp_group(workers: int, stages: int) -> int:
    """Two replicas of each stage if there are enough workers, so that losing one worker needs no checkpoint."""
    return 2 if workers >= 2 * stages else 1


def spread_places(bytes_at_cut: Sequence[int], count: int) -> list[int]:
    """The model's two ends, and the place with the smallest tensor in each of `count` equally long stretches."""
    layers = len(bytes_at_cut) - 1
    edges = sorted({layers * stretch // count for stretch in range(count + 1)})
    return [*(min(range(*ends), key=bytes_at_cut.__getitem__) for ends in pairwise(edges)), layers]


class _Options(NamedTuple):
    """The places where one chunk of a whole pipeline can start and stop, and which of those pairs fit the memory."""

    starts: slice
    stops: slice
    fits: NDArray[numpy.bool]


def _options(fitting: Sequence[NDArray[numpy.bool]]) -> list[_Options]:
    """Narrows each chunk's table to the places that can be reached from both ends. Empty if no pipeline fits."""
    places = numpy.arange(len(fitting[0]))
    forwards, backwards = [places == 0], [places == places[-1]]
    for early, late in zip(fitting, reversed(fitting), strict=True):
        forwards.append(early[forwards[-1]].any(axis=0))
        backwards.append(late[:, backwards[-1]].any(axis=1))
    if not forwards[-1][-1]:
        return []
    usable = (places[ahead & behind] for ahead, behind in zip(forwards, reversed(backwards), strict=True))
    spans = [slice(cut[0], cut[-1] + 1) for cut in usable]
    return [_Options(*ends, fits[ends]) for ends, fits in zip(pairwise(spans), fitting, strict=True)]


def _cheapest_cuts(chunk_costs: Sequence[Floats], options: Sequence[_Options]) -> tuple[list[int], float]:
    """The places of the cuts with the least total cost, and that cost, by dynamic programming over the chunks."""
    best, choices = numpy.zeros(1), []
    for table, (starts, stops, fits) in zip(chunk_costs, options, strict=True):
        totals = best[:, None] + numpy.where(fits, table[starts, stops], numpy.inf)
        best = totals.min(axis=0)
        choices.append(totals.argmin(axis=0))
    cuts = [len(chunk_costs[0]) - 1]
    for (starts, stops, _), choice in zip(reversed(options), reversed(choices), strict=True):
        cuts.append(starts.start + choice[cuts[-1] - stops.start])
    return cuts[::-1], float(best[0])
