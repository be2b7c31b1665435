"""A layout while it is being chosen, and the model of its step time and memory."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import chain, pairwise

from unbroken.exact.facts import Facts
from unbroken.plan import butterfly
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout, Schedule, Span, share_out
from unbroken.plan.wishes import Wishes

# Measured on the settings of benchmarks/README.md. journal/planner.md has the figures.
_PASS_SECONDS = 0.0003
_LOCAL_BYTES_PER_SECOND = 2400e6
REMOTE_BYTES_PER_SECOND = 150e6
"""What sending or receiving costs a worker, until a run has measured it."""
_MESSAGE_BYTES = 100e3
"""A message costs as much as so many bytes more."""
_BUBBLE, _REMOTE_BUBBLE = 1.4, 0.6
"""How much longer a bubble takes because passes waver. Between hosts, it overlaps the wait for the slowest."""
_WAVERING = 0.2
"""How far a separate host strays from its pace in one micro-batch, as a share of that. It adds up as a random walk."""
_DRIFT = 0.25
"""How far a separate host is off its expected speed for a whole step. That evens out better in a larger pool."""
_UPDATE_BYTES_PER_SECOND = 350e6
"""Of the sum, for clearing it, the norm, the update and the hashes."""
_BULK_UPDATE_BYTES_PER_SECOND, _BULK_LOCAL_BYTES_PER_SECOND = 1200e6, 1500e6
"""The same for the bulk of large parts, which does not fit into shared memory. Between hosts, bulk is no different."""
_DRAIN_COVER = 1.5
"""Enough weight gradients are put off to fill so many times the pipeline's drain."""
_LEAST_DEFERRABLE = 0.05
"""The share of all passes that splitting must put off, unasked."""
_SPLIT_GAIN = 0.7
"""The share of the drain that they can fill at best, since passes waver."""
_TWO_WAY_REPLICAS = 6
"""The smallest pool of a two-way pipeline that was not asked for."""
_WINDOWS = ((2.0, 1.0), (1.4, 1.02), (1.0, 1.07), (0.5, 1.8), (0.0, math.inf))
"""Windows, as multiples of the least that keeps all later workers busy, and how much longer each makes a step."""
_WIDE_WINDOWS = ((4.0, 0.99), (3.0, 0.99))
"""On separate hosts with one span a stage. A neighbour is often late, and only running ahead gives other work."""


@dataclass(frozen=True)
class Candidate:
    id: str
    memory: int
    parts: frozenset[str] = frozenset()
    """Those of which it holds the current state."""
    speed: float = 1.0
    host: str = ""


@dataclass(frozen=True)
class Pool:
    workers: tuple[Candidate, ...]
    micro_batches: int

    @cached_property
    def quotas(self) -> tuple[int, ...]:
        return share_out(self.micro_batches, [worker.speed for worker in self.workers])

    @cached_property
    def turns(self) -> float:
        """How long it takes for a step, in micro-batches at the usual speed."""
        return max(quota / worker.speed for quota, worker in zip(self.quotas, self.workers, strict=True))

    @cached_property
    def capacity(self) -> float:
        return sum(worker.speed for worker in self.workers)

    @cached_property
    def slowest(self) -> float:
        return min(worker.speed for worker in self.workers)

    @cached_property
    def memory(self) -> int:
        return min(worker.memory for worker in self.workers)


@dataclass(frozen=True)
class Draft:
    cuts: tuple[int, ...]
    """Where each span starts, and where the last one stops."""
    pools: tuple[Pool, ...]

    @cached_property
    def stages(self) -> list[int]:
        return [stage_of_span(span, len(self.pools)) for span in range(len(self.cuts) - 1)]

    def layers_of(self, stage: int) -> tuple[int, ...]:
        spans = (range(*ends) for ends, own in zip(pairwise(self.cuts), self.stages, strict=True) if own == stage)
        return tuple(chain.from_iterable(spans))


def stage_of_span(span: int, stages: int) -> int:
    """Down the stages and back up again. So a worker has two neighbours, and the ends of the model meet."""
    lap, place = divmod(span, stages)
    return stages - 1 - place if lap % 2 else place


def traffic(facts: Facts, layout: Layout, stage: int) -> tuple[float, float]:
    """The bytes that a worker of this pool sends to other hosts in a step: for its passes, and in the all-reduce.

    It receives as many.
    """
    workers, passes, sums = len(layout.pools[stage]), 0.0, 0.0
    for before, after in pairwise(layout.spans):
        if before.stage != after.stage or layout.schedule == "two-way":
            passes += (facts.layers[before.stop - 1].output + _MESSAGE_BYTES) * (before.stage, after.stage).count(stage)
    for span in (span for span in layout.spans if span.stage == stage):
        sums += _all_reduce_bytes(sum(facts.layers[index].cost.sum for index in span.layers), workers, True)
    return passes * facts.order.micro_batches / workers, sums


@lru_cache(maxsize=4096)
def _all_reduce_bytes(size: float, workers: int, packed: bool) -> float:
    """`size` is that of the integer sums, which have 8 bytes for each parameter."""
    sent = butterfly.traffic(workers, int(size / 8), packed)
    return sent.bytes + sent.messages * _MESSAGE_BYTES * bool(size)


class Forecast:
    def __init__(self, facts: Facts, costs: Costs, wishes: Wishes, local: bool, link: float) -> None:
        """`local` says that all workers share one machine. Otherwise they send and receive at `link` bytes a second."""
        self._facts, self._costs, self._least_stages = facts, costs, wishes.stages
        schedule = self._schedule = None if wishes.schedule == "auto" else wishes.schedule
        self._batches, self._local = facts.order.micro_batches, local
        self._rate = _LOCAL_BYTES_PER_SECOND if local else link
        self._bubble = _BUBBLE if local else _REMOTE_BUBBLE
        self._wide = () if local or schedule == "gpipe" else _WIDE_WINDOWS
        self._seconds: list[list[float]] = costs.seconds.tolist()
        self._forward: list[list[float]] = costs.forward.tolist()
        small = costs.sums - costs.bulk
        updates = small / _UPDATE_BYTES_PER_SECOND + costs.bulk / _BULK_UPDATE_BYTES_PER_SECOND
        self._updates: list[list[float]] = updates.tolist()
        bulk_price = _LOCAL_BYTES_PER_SECOND / _BULK_LOCAL_BYTES_PER_SECOND if local else 1
        self._sums: list[list[float]] = (small + costs.bulk * bulk_price).tolist()
        deferred = costs.much_deferrable if local else costs.deferrable
        deferrable = float(deferred[0, -1]) / max(self._seconds[0][-1], 1e-12)
        self._split = schedule in ("zb-h1", "zb-v", "two-way") or (schedule is None and deferrable > _LEAST_DEFERRABLE)
        self._deferrable: list[list[float]] = (deferred * self._split).tolist()

    def is_two_way(self, draft: Draft) -> bool:
        """A V with fewer pools than --stages meets that flag only if micro-batches change workers at its turn."""
        pools = len(draft.pools)
        if len(draft.stages) != 2 * pools:
            return False
        if self._schedule == "two-way":
            return all(len(pool.workers) > 1 for pool in draft.pools)
        # A worker with more than half of the micro-batches would get some of them in both directions.
        return pools < self._least_stages and all(
            len(pool.workers) >= _TWO_WAY_REPLICAS and 2 * max(pool.quotas) <= self._batches for pool in draft.pools
        )

    def loads(self, draft: Draft) -> tuple[list[float], list[float]]:
        """For each stage, the seconds that it is busy in a step. For each span, those of one micro-batch."""
        count, stages, two_way = len(draft.pools), draft.stages, self.is_two_way(draft)
        work, once, spans = [0.0] * count, [0.0] * count, []
        for span, (start, stop) in enumerate(pairwise(draft.cuts)):
            stage, workers = stages[span], len(draft.pools[stages[span]].workers)
            spans.append(self._seconds[start][stop] + 2 * _PASS_SECONDS)
            sent = _all_reduce_bytes(self._sums[start][stop], workers, packed=not self._local)
            once[stage] += self._updates[start][stop] + 2 * sent / self._rate
            if span and (two_way or stages[span - 1] != stage):
                crossing = 2 * (self._facts.layers[start - 1].output + _MESSAGE_BYTES) / self._rate
                spans[span] += crossing
                spans[span - 1] += crossing
        for stage, seconds in zip(stages, spans, strict=True):
            work[stage] += seconds
        return [w * pool.turns + o / pool.slowest for w, o, pool in zip(work, once, draft.pools, strict=True)], spans

    def seconds(self, draft: Draft) -> float:
        """Of a step. Infinite if the draft does not fit the workers' memory, or has too few stages."""
        fit = self._fit(draft)
        return self.unbounded_seconds(draft) * min(fit[1], len(draft.pools)) if fit else math.inf

    def unbounded_seconds(self, draft: Draft) -> float:
        """The busiest stage's load, the bubble while the pipeline fills and drains, and the wait for the slowest."""
        (loads, spans), count, ends = self.loads(draft), len(draft.pools), list(pairwise(draft.cuts))
        longest, fill, put_off = [0.0] * count, [0.0] * count, [0.0] * count
        for span, (stage, (start, stop)) in enumerate(zip(draft.stages, ends, strict=True)):
            pool = draft.pools[stage]
            slowness = len(pool.workers) / pool.capacity
            put_off[stage] += self._deferrable[start][stop] * pool.turns
            if spans[span] * slowness > longest[stage]:
                longest[stage] = spans[span] * slowness
                fill[stage] = slowness * (self._forward[start][stop] + (spans[span] - self._seconds[start][stop]) / 2)
        widest = max(len(pool.workers) for pool in draft.pools)
        # A small pool needs several turns to give each worker of a large one its first micro-batch.
        ramp = max(pace * (widest / len(pool.workers) - 1) for pace, pool in zip(longest, draft.pools, strict=True))
        last, all_longest, all_fill = 0.0, sum(longest), sum(fill)
        for stage, load in enumerate(loads):
            # Each stage waits for the others' passes, so one that is nearly the busiest may be the last to end.
            filling = all_fill - fill[stage]
            draining = all_longest - longest[stage] - filling
            bubble = filling + draining - _SPLIT_GAIN * min(draining, put_off[stage] / _DRAIN_COVER) + ramp / 2
            last = max(last, load + self._bubble * bubble)
        # A little of the other stages' loads counts too: they delay the busiest whenever they jitter.
        delay: float = (math.fsum((load / max(loads)) ** 24 for load in loads) ** (1 / 96) - 1) * max(loads)
        return max(last + delay + self._straggling(draft, loads), sum(spans))

    def _straggling(self, draft: Draft, loads: Sequence[float]) -> float:
        """The wait for the slowest worker and the slowest pool. The worst of n is about √(2 ln n) deviations out."""
        workers = sum(len(pool.workers) for pool in draft.pools)
        pools = len(draft.pools)
        turns = max(self._batches * pools / workers, 1)
        worker = _WAVERING * math.sqrt(2 * math.log(workers) / turns)
        pool = _DRIFT * math.sqrt(2 * math.log(pools) * pools / workers)
        return 0.0 if self._local else (worker + pool) * math.fsum(loads) / pools

    def layout(self, draft: Draft) -> Layout:
        fit = self._fit(draft)
        assert fit is not None
        windows, splits = fit[0], self._splits(draft)
        if not self._fits(draft, [window + max(window, split) for window, split in zip(windows, splits, strict=True)]):
            splits = list(map(min, windows, splits))  # More would take the room that a repair needs.
        places = zip(pairwise(draft.cuts), draft.stages, windows, splits, strict=True)
        spans = tuple(Span(*ends, stage, window, split) for ends, stage, window, split in places)
        names: Sequence[Schedule] = ("zb-h1", "zb-v") if any(splits) else ("1f1b", "interleaved")
        schedule = "gpipe" if self._schedule == "gpipe" else names[len(spans) > len(draft.pools)]
        pools = tuple(tuple(worker.id for worker in pool.workers) for pool in draft.pools)
        quotas = tuple(pool.quotas for pool in draft.pools)
        return Layout(spans, pools, quotas, "two-way" if self.is_two_way(draft) else schedule)

    def _splits(self, draft: Draft) -> list[int]:
        """For each span, how many of a worker's last backward passes put their weight gradients off."""
        splits, count = [], len(draft.pools)
        cover = _DRAIN_COVER if self._local else 2 * _DRAIN_COVER  # Unlike hosts also leave gaps in mid-step.
        for index, (start, stop) in enumerate(pairwise(draft.cuts)):
            deferrable, depth = self._deferrable[start][stop], min(index, count - 1)
            drain = depth * (self._seconds[start][stop] - self._forward[start][stop] - deferrable)
            laps = len(draft.stages) // count
            # A wish outranks a noisy survey.
            wanted = cover * drain / deferrable / laps if deferrable else depth * self._split * bool(self._schedule)
            splits.append(min(math.ceil(wanted), max(draft.pools[draft.stages[index]].quotas)))
        return splits

    def _fit(self, draft: Draft) -> tuple[list[int], float] | None:
        """The widest windows that fit every worker's memory, and their price."""
        if len(draft.pools) < self._least_stages and not self.is_two_way(draft):
            return None
        sizes = [len(draft.pools[stage].workers) for stage in draft.stages]
        later = [sum(sizes[span + 1 :]) / size for span, size in enumerate(sizes)]
        wide = self._wide if 1 < len(sizes) == len(draft.pools) else ()
        for width, price in (*wide, *_WINDOWS):
            fills = 2 if (width, price) in wide else 1  # They must not take the room that a repair needs.
            windows = [self._batches if self._schedule == "gpipe" else 1 + math.ceil(width * n) for n in later]
            if self._fits(draft, windows, fills):
                return windows, price
        return None

    def _fits(self, draft: Draft, windows: Sequence[int], fills: int = 1) -> bool:
        held: list[list[tuple[int, int, int]]] = [[] for _ in draft.pools]
        for stage, ends, window in zip(draft.stages, pairwise(draft.cuts), windows, strict=True):
            held[stage].append((*ends, fills * min(window, max(draft.pools[stage].quotas))))
        return all(self._costs.worker_memory(own) <= pool.memory for own, pool in zip(held, draft.pools, strict=True))
