"""A layout while it is being chosen, and the model of its step time and memory."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, pairwise

from unbroken.exact.facts import Facts
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout, Schedule, Span, share_out

# Measured on the settings of benchmarks/README.md. journal/planner.md has the figures.
_PASS_SECONDS = 0.0003
_LOCAL_BYTES_PER_SECOND = 600e6
REMOTE_BYTES_PER_SECOND = 150e6
"""What sending or receiving costs a worker."""
_BUBBLE = 1.4
"""How much longer a bubble takes because passes waver."""
_WAVERING = 0.6
"""How far a separate host strays from its pace in one micro-batch, as a share of that. It adds up as a random walk."""
_UPDATE_BYTES_PER_SECOND = 350e6
"""Of the sum, for clearing it, the norm, the update and the hashes."""
_BULK_UPDATE_BYTES_PER_SECOND, _BULK_LOCAL_BYTES_PER_SECOND = 1200e6, 1500e6
"""The same for the bulk of large parts. Between hosts, bulk is no faster."""
_SPLIT_GAIN, _WOVEN_SPLIT_GAIN = 0.1, 0.35
"""The share of the bubble that split passes remove, less what they cost, with one span a stage and with several."""
_DEFERRABLE = 0.12
"""The share of the work that has to be deferrable for that."""
_WINDOWS = ((2.0, 1.0), (1.4, 1.02), (1.0, 1.07), (0.5, 1.8), (0.0, math.inf))
"""Windows, as multiples of the least that keeps all later workers busy, and how much longer each makes a step."""
_WIDE_WINDOWS = ((4.0, 0.93), (3.0, 0.95))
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


class Forecast:
    def __init__(self, facts: Facts, costs: Costs, schedule: Schedule | None, local: bool) -> None:
        """No `schedule` leaves the choice open. `local` says that all workers share one host."""
        self._facts, self._costs, self._schedule = facts, costs, schedule
        self._batches = facts.order.micro_batches
        self._rate = _LOCAL_BYTES_PER_SECOND if local else REMOTE_BYTES_PER_SECOND
        bulk_rate = _BULK_LOCAL_BYTES_PER_SECOND if local else REMOTE_BYTES_PER_SECOND
        self._wavering = 0.0 if local else _WAVERING
        self._wide = () if local or schedule == "gpipe" else _WIDE_WINDOWS
        self._seconds: list[list[float]] = costs.seconds.tolist()
        small = costs.sums - costs.bulk
        updates = small / _UPDATE_BYTES_PER_SECOND + costs.bulk / _BULK_UPDATE_BYTES_PER_SECOND
        self._updates: list[list[float]] = updates.tolist()
        self._sendings: list[list[float]] = (small / self._rate + costs.bulk / bulk_rate).tolist()
        deferrable = sum(layer.deferrable for layer in facts.layers) / max(self._seconds[0][-1], 1e-12)
        self._split = schedule in ("zb-h1", "zb-v") or (schedule is None and deferrable > 0.05)
        self._deferral = min(deferrable / _DEFERRABLE, 1.0) if self._split else 0.0

    def loads(self, draft: Draft) -> tuple[list[float], list[float]]:
        """For each stage, the seconds that it is busy in a step, and those of its longest span."""
        count, stages = len(draft.pools), draft.stages
        work, longest, updates, sendings = ([0.0] * count for _ in range(4))
        for span, (start, stop) in enumerate(pairwise(draft.cuts)):
            stage, seconds = stages[span], self._seconds[start][stop] + 2 * _PASS_SECONDS
            work[stage] += seconds
            longest[stage] = max(longest[stage], seconds)
            updates[stage] += self._updates[start][stop]
            sendings[stage] += self._sendings[start][stop]
            if span and stages[span - 1] != stage:
                crossing = 2 * self._facts.layers[start - 1].output / self._rate
                work[stage] += crossing
                work[stages[span - 1]] += crossing
        loads = []
        for stage, pool in enumerate(draft.pools):
            exchange = 3 * (1 - 1 / len(pool.workers)) * sendings[stage]
            loads.append(work[stage] * pool.turns + (updates[stage] + exchange) / pool.slowest)
        return loads, longest

    def seconds(self, draft: Draft) -> float:
        """Of a step. Infinite if the draft does not fit the workers' memory."""
        fit = self._fit(draft)
        return self.unbounded_seconds(draft) * min(fit[1], len(draft.pools)) if fit else math.inf

    def unbounded_seconds(self, draft: Draft) -> float:
        """The busiest stage's load, the bubble while the pipeline fills and drains, and the wait for the slowest."""
        loads, longest = self.loads(draft)
        paces = [
            seconds * len(pool.workers) / pool.capacity for seconds, pool in zip(longest, draft.pools, strict=True)
        ]
        gain = _WOVEN_SPLIT_GAIN if len(draft.stages) > len(draft.pools) else _SPLIT_GAIN
        widest = max(len(pool.workers) for pool in draft.pools)
        # A small pool needs several turns to give each worker of a large one its first micro-batch.
        ramp = max(pace * (widest / len(pool.workers) - 1) for pace, pool in zip(paces, draft.pools, strict=True))
        bubbles = ((sum(paces) - pace + ramp / 2) * (1 - gain * self._deferral) for pace in paces)
        # Each stage waits for the others' passes, so one that is nearly the busiest may be the last to end.
        last = max(load + _BUBBLE * bubble for load, bubble in zip(loads, bubbles, strict=True))
        # A little of the other stages' loads counts too: they delay the busiest whenever they jitter.
        delay: float = (math.fsum((load / max(loads)) ** 24 for load in loads) ** (1 / 96) - 1) * max(loads)
        return max(last + delay + self._straggling(draft), self._seconds[0][-1])

    def _straggling(self, draft: Draft) -> float:
        """The worst of n random walks is about the root of 2 ln n deviations out."""
        workers = sum(len(pool.workers) for pool in draft.pools)
        passes = self._batches * self._seconds[0][-1] / sum(pool.capacity for pool in draft.pools)
        turns = max(self._batches * len(draft.pools) / workers, 1)
        return self._wavering * passes * math.sqrt(2 * math.log(workers) / turns)

    def layout(self, draft: Draft) -> Layout:
        fit = self._fit(draft)
        assert fit is not None
        spans, count = [], len(draft.pools)
        for index, ((start, stop), window) in enumerate(zip(pairwise(draft.cuts), fit[0], strict=True)):
            measured = any(layer.deferrable for layer in self._facts.layers[start:stop])
            worthwhile = self._split and (measured or self._schedule is not None)  # A wish outranks a noisy survey.
            # A split pass costs more than a whole one, so there are only enough to fill the time of the drain.
            spans.append(Span(start, stop, draft.stages[index], window, min(index, count - 1) if worthwhile else 0))
        names: Sequence[Schedule] = ("zb-h1", "zb-v") if any(span.split for span in spans) else ("1f1b", "interleaved")
        schedule = "gpipe" if self._schedule == "gpipe" else names[len(spans) > count]
        pools = tuple(tuple(worker.id for worker in pool.workers) for pool in draft.pools)
        return Layout(tuple(spans), pools, tuple(pool.quotas for pool in draft.pools), schedule)

    def _fit(self, draft: Draft) -> tuple[list[int], float] | None:
        """The widest windows that fit every worker's memory, and their price."""
        sizes = [len(draft.pools[stage].workers) for stage in draft.stages]
        quotas = [max(pool.quotas) for pool in draft.pools]
        ends = list(pairwise(draft.cuts))
        wide = self._wide if 1 < len(ends) == len(draft.pools) else ()
        for width, price in (*wide, *_WINDOWS):
            fills = 2 if (width, price) in wide else 1  # They must not take the room that a repair needs.
            windows, later = [], 0
            held: list[list[tuple[int, int, int]]] = [[] for _ in draft.pools]
            for span in reversed(range(len(ends))):
                stage = draft.stages[span]
                window = self._batches if self._schedule == "gpipe" else 1 + math.ceil(width * later / sizes[span])
                windows.append(window)
                held[stage].append((*ends[span], fills * min(window, quotas[stage])))
                later += sizes[span]
            if all(self._costs.worker_memory(own) <= pool.memory for own, pool in zip(held, draft.pools, strict=True)):
                return windows[::-1], price
        return None
