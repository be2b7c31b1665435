"""Chooses the stages, the cuts and the pools for the workers at hand: a few first guesses, improved step by step."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cache

import numpy

from unbroken.errors import Refused
from unbroken.exact.facts import Facts, layer_name
from unbroken.plan.costs import Costs
from unbroken.plan.cuts import balanced_cuts, pool_sizes, proportional_cuts, smallest_pool
from unbroken.plan.drafts import REMOTE_BYTES_PER_SECOND, Candidate, Draft, Forecast, Pool
from unbroken.plan.layout import Layout
from unbroken.plan.price import LONE_HOLDER, Price, move_size
from unbroken.plan.wishes import Wishes

__all__ = ["VERY_SLOW", "Candidate", "Plan", "Planner"]

VERY_SLOW = 0.3
"""A worker at this share of the usual speed, or less, may be left out."""
_MANY_MACHINES, _FEWER_GAIN = 16, 0.15
"""On more machines than this, workers are left out if that takes this share off a step."""
_FEWEST_REPLICAS = 3
"""Of each stage, that must remain when workers are left out. Speed must not make a fault cost a restore."""
_FINALISTS = 3
_ROUNDS = 8
"""So many of the cheapest guesses are improved, by so many moves at most."""


@dataclass(frozen=True)
class Plan:
    layout: Layout
    seconds: float
    """Of a step, as predicted."""


class Planner:
    def __init__(self, facts: Facts, wishes: Wishes, link: float = REMOTE_BYTES_PER_SECOND) -> None:
        """`link` is the rate at which a worker sends to other machines or receives from them, in bytes a second."""
        self._facts = facts
        self._wishes = wishes
        self._costs = Costs(facts)
        self._batches = facts.order.micro_batches
        self._schedule = None if wishes.schedule == "auto" else wishes.schedule
        self._most = min(wishes.max_stages or len(facts.layers), len(facts.layers))
        self._forecasts = {local: Forecast(facts, self._costs, wishes, local, link) for local in (False, True)}
        self._cuts = cache(self._balanced_cuts)

    def check(self, memory: int) -> None:
        """Refuses wishes that no number of workers with this much memory could meet."""
        layers, wishes = self._facts.layers, self._wishes
        if wishes.stages > len(layers):
            raise Refused(f"--stages {wishes.stages} is more than the job's {len(layers)} layers.")
        if wishes.stages > self._most:
            raise Refused(f"--stages {wishes.stages} is more than --max-stages {self._most}.")
        alone = numpy.diagonal(self._costs.memory(self._least_window()), offset=1)
        if alone.max() > memory:
            name = layer_name(int(alone.argmax()), layers[alone.argmax()].kind)
            raise Refused(
                f"A worker that holds only {name} needs {_mebibytes(alone.max())}, of which PyTorch and the job "
                f"take {_mebibytes(self._facts.footprint)}, but --memory is {_mebibytes(memory)}. Raise --memory, "
                "split the layer, or lower micro_batch."
            )
        if self.least_stages(memory) is None:
            raise Refused(f"The model does not fit --max-stages {self._most} with --memory {_mebibytes(memory)}.")

    def least_stages(self, memory: int) -> int | None:
        return next((n for n in range(self._wishes.stages, self._most + 1) if self._cuts(n, n, memory, 1)), None)

    def usable(self, workers: Sequence[Candidate]) -> list[Candidate]:
        """The workers to lay out: all, unless some are too small to form a pipeline with. Empty if too few."""
        for memory in sorted({worker.memory for worker in workers}):
            large = [worker for worker in workers if worker.memory >= memory]
            if (self.least_stages(memory) or math.inf) <= len(large):
                return large
        return []

    def plan(self, workers: Sequence[Candidate], previous: Layout | None = None, hurry: bool = False) -> Plan:
        """The best layout for usable workers. It stays close to the previous one unless a change pays.

        In a `hurry`, no other number of stages or spans is tried if the previous one will do.
        """
        best = self._best(workers, previous, hurry)
        if not hurry and (fewer := self._with_half(best, workers, previous)):
            return fewer
        # Even with no micro-batch, a worker has to exchange and update, so a very slow one holds up the rest.
        rest = [worker for worker in workers if worker.speed > VERY_SLOW]
        if len(rest) < len(workers) and len(self.usable(rest)) == len(rest) > 0:
            options = best, self._best(rest, previous, hurry)
            return min(options, key=lambda p: p.seconds * (1 + LONE_HOLDER * (min(map(len, p.layout.pools)) == 1)))
        return best

    def _with_half(self, best: Plan, workers: Sequence[Candidate], previous: Layout | None) -> Plan | None:
        """A plan for the faster half of many machines, if a step is mostly messages and enough replicas remain."""
        passes = self._batches * self._costs.seconds[0, -1] / sum(worker.speed for worker in workers)
        if len({worker.host for worker in workers}) <= _MANY_MACHINES or 4 * passes > best.seconds:
            return None
        ranked = sorted(workers, key=lambda worker: (-worker.speed, not worker.parts))
        fastest, others = ranked[: len(ranked) // 2], ranked[len(ranked) // 2 :]
        held = frozenset[str]().union(*(worker.parts for worker in fastest))
        if len(self.usable(fastest)) < len(fastest) or any(worker.parts - held for worker in others):
            return None
        fewer = self.plan(fastest, previous)
        safe = min(map(len, fewer.layout.pools)) >= _FEWEST_REPLICAS
        return fewer if safe and fewer.seconds < (1 - _FEWER_GAIN) * best.seconds else None

    def _best(self, workers: Sequence[Candidate], previous: Layout | None, hurry: bool) -> Plan:
        forecast = self._forecast(workers)
        price = Price(self._facts, self._costs, forecast, workers)
        kept = self._adapted(previous, workers) if previous else None
        finalists = [kept] if kept and price(kept) < math.inf else []
        if not (finalists and hurry):
            guesses = sorted(self._guesses(workers, previous), key=price)
            asked = [
                d for d in guesses if self._schedule == "two-way" and forecast.is_two_way(d) and price(d) < math.inf
            ]
            if asked and not all(map(forecast.is_two_way, finalists)):
                finalists = []
            finalists += (asked or guesses)[:_FINALISTS]
        best = min((self._improved(draft, forecast, price) for draft in finalists), key=price)
        return Plan(forecast.layout(best), forecast.seconds(best))

    def predict(self, layout: Layout, workers: Sequence[Candidate]) -> float:
        """The seconds of a step in a layout, with the best quotas."""
        known = {worker.id: worker for worker in workers}
        pools = [Pool(tuple(known[worker] for worker in pool), self._batches) for pool in layout.pools]
        return self._forecast(workers).seconds(Draft(layout.cuts, tuple(pools)))

    def _forecast(self, workers: Sequence[Candidate]) -> Forecast:
        return self._forecasts[len({worker.host for worker in workers}) == 1]

    def _least_window(self) -> int:
        return self._batches if self._schedule == "gpipe" else 1

    def _balanced_cuts(self, stages: int, workers: int, memory: int, window: int) -> tuple[int, ...] | None:
        windows = [max(min(window, stages - s, self._batches), self._least_window()) for s in range(stages)]
        return balanced_cuts(self._costs, windows, workers, memory, self._batches)

    def _guesses(self, workers: Sequence[Candidate], previous: Layout | None) -> Iterator[Draft]:
        """For a few numbers of stages from the least that fits: even and balanced pools, with one to four laps."""
        count, memory, layers = len(workers), min(worker.memory for worker in workers), self._facts.layers
        least, seconds = self.least_stages(memory) or 1, [layer.seconds for layer in layers]
        yield from self._two_way_guesses(workers, previous)
        for stages in range(least, min(self._most, count, least + 2 + least // 2) + 1):
            cuts = self._cuts(stages, count, memory, stages) or self._cuts(stages, count, memory, 1)
            if cuts is None:
                continue
            sizes = tuple(pool_sizes(self._costs, cuts, stages, count, self._batches))
            even = tuple((count + stage) // stages for stage in range(stages))
            several = [n for n in (2, 3, 4) if 1 < stages <= len(layers) // n]
            laps = {None: [1, *several], "interleaved": several, "zb-v": several}.get(self._schedule, [1])
            # Where a pool has more workers than layers, one worker more has no time for one layer more.
            shapes = [(even, even), (sizes, sizes), *([((1,) * stages, even)] if count > len(layers) else [])]
            outlines = ((proportional_cuts(seconds, shares, n), shape) for n in laps for shares, shape in shapes)
            woven = [self._seated(*outline, workers, previous) for outline in dict.fromkeys(outlines)]
            yield from woven
            if 1 in laps or all(self._forecast(workers).seconds(draft) == math.inf for draft in woven):
                yield self._seated(cuts, sizes, workers, previous)

    def _two_way_guesses(self, workers: Sequence[Candidate], previous: Layout | None) -> Iterator[Draft]:
        """Unasked, only between machines, where it costs fewer messages than a V, and only if it cuts the model."""
        asked, seconds = self._schedule == "two-way", [layer.seconds for layer in self._facts.layers]
        least = self._wishes.stages
        if not asked and (self._schedule or len({worker.host for worker in workers}) == 1):
            return
        fewest = max(math.ceil(least / 2), 1 if asked else 2)
        for pools in range(fewest, min(self._most, len(workers)) // 2 + 1):
            if pools < (2 * max(least, self.least_stages(min(w.memory for w in workers)) or 1) if asked else least):
                sizes = [(len(workers) + stage) // pools for stage in range(pools)]
                yield self._seated(proportional_cuts(seconds, sizes, 2), sizes, workers, previous)

    def _adapted(self, previous: Layout, workers: Sequence[Candidate]) -> Draft | None:
        """The previous layout without those who have gone, and with each newcomer where it helps most."""
        unplaced = {worker.id: worker for worker in workers}
        pools = [[unplaced.pop(w) for w in pool if w in unplaced] for pool in previous.pools]
        if not self._wishes.stages <= previous.stages <= min(self._most, len(workers)):
            return None
        work = [sum(self._facts.layers[i].seconds for i in previous.layers_of(s)) for s in range(len(pools))]
        needs = [set(map(str, previous.layers_of(stage))) for stage in range(len(pools))]
        for worker in unplaced.values():
            loads = [work[s] / (sum(w.speed for w in pool) or 1e-9) for s, pool in enumerate(pools)]
            pools[max(range(len(pools)), key=lambda s: (needs[s] <= worker.parts, loads[s]))].append(worker)
        while len(small := min(pools, key=len)) < smallest_pool(len(workers), len(pools)):
            small.append(max(pools, key=len).pop())
        return Draft(previous.cuts, tuple(self._pool(pool, previous) for pool in pools))

    def _seated(
        self, cuts: tuple[int, ...], sizes: Sequence[int], workers: Sequence[Candidate], previous: Layout | None
    ) -> Draft:
        """Fills the pools so that workers keep as much as they can of what they hold."""
        outline, stages = Draft(cuts, (Pool((), 0),) * len(sizes)), range(len(sizes))
        layers = [outline.layers_of(stage) for stage in stages]
        held = {
            parts: [sum(move_size(self._facts, i) for i in layers[stage] if str(i) in parts) for stage in stages]
            for parts in {worker.parts for worker in workers}
        }
        pools: list[list[Candidate]] = [[] for _ in sizes]
        placed = set()
        for _, stage, place in sorted((-held[w.parts][s], s, i) for i, w in enumerate(workers) for s in stages):
            if place not in placed and len(pools[stage]) < sizes[stage]:
                pools[stage].append(workers[place])
                placed.add(place)
        return Draft(cuts, tuple(self._pool(pool, previous) for pool in pools))

    def _pool(self, workers: Sequence[Candidate], previous: Layout | None) -> Pool:
        """Keeps workers at their earlier places in a pool, and so with their neighbours."""
        seats = {w: seat for pool in (previous.pools if previous else ()) for seat, w in enumerate(pool)}
        taken: dict[int, Candidate] = {}
        count = len(workers)
        rest = [w for w in workers if seats.get(w.id, count) >= count or taken.setdefault(seats[w.id], w) is not w]
        return Pool(tuple(taken.get(seat) or rest.pop(0) for seat in range(count)), self._batches)

    def _improved(self, draft: Draft, forecast: Forecast, price: Price) -> Draft:
        """Descends on the step time alone, since one move may pay only after another, and then weighs the moves."""
        path, seconds = [draft], forecast.seconds(draft)
        for _ in range(_ROUNDS):
            nearby = sorted(self._neighbours(path[-1], forecast), key=forecast.unbounded_seconds)
            better = next((other for other in nearby[:8] if forecast.seconds(other) < 0.999 * seconds), None)
            if better is None:
                break
            path.append(better)
            seconds = forecast.seconds(better)
        return min(path, key=price)

    def _neighbours(self, draft: Draft, forecast: Forecast) -> Iterator[Draft]:
        """Ways to take load off the busiest stage: give a layer away, take a worker, or trade a slow one."""
        loads = forecast.loads(draft)[0]
        order = sorted(range(len(loads)), key=loads.__getitem__)
        busiest, idlest = order[-1], order[:-1][:3]
        for giver, stage in enumerate(draft.stages):
            if stage == busiest and draft.cuts[giver + 1] - draft.cuts[giver] > 1:
                for taker in (span for span, other in enumerate(draft.stages) if other in idlest):
                    shifted = (cut - (giver < i <= taker) + (taker < i <= giver) for i, cut in enumerate(draft.cuts))
                    yield Draft(tuple(shifted), draft.pools)
        needy = draft.pools[busiest].workers
        slow = min(needy, key=lambda worker: worker.speed)
        for stage in idlest:
            others = draft.pools[stage].workers
            fast = max(others, key=lambda w: w.speed)
            spare = min(reversed(others), key=lambda w: (bool(w.parts), w.speed))
            if fast.speed > slow.speed:
                traded = {slow.id: fast, fast.id: slow}
                yield self._with(
                    draft, {s: [traded.get(w.id, w) for w in draft.pools[s].workers] for s in (stage, busiest)}
                )
            if len(others) > smallest_pool(sum(len(pool.workers) for pool in draft.pools), len(loads)):
                moved = self._with(draft, {stage: [w for w in others if w is not spare], busiest: [*needy, spare]})
                yield from (moved, self._recut(moved))
        yield self._recut(draft)

    def _with(self, draft: Draft, changed: dict[int, list[Candidate]]) -> Draft:
        pools = (Pool(tuple(changed[s]), self._batches) if s in changed else pool for s, pool in enumerate(draft.pools))
        return Draft(draft.cuts, tuple(pools))

    def _recut(self, draft: Draft) -> Draft:
        seconds, capacities = [layer.seconds for layer in self._facts.layers], [pool.capacity for pool in draft.pools]
        return Draft(proportional_cuts(seconds, capacities, len(draft.stages) // len(draft.pools)), draft.pools)


def _mebibytes(size: float) -> str:
    return f"{size / 2**20:,.0f} MiB" if size >= 2**20 else f"{size:,.0f} bytes"
