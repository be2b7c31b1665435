"""Chooses the stages, the cuts and the pools for the workers at hand."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy

from unbroken.errors import Refused
from unbroken.exact.facts import Facts, layer_name
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout, Schedule, Span, share_out
from unbroken.plan.wishes import Wishes

_SLACK = 2
"""Micro-batches that a window holds beyond what 1F1B needs, memory allowing. They absorb noise and uneven pools."""
_BYTES_PER_SECOND = 200e6
_HORIZON = 30
"""Steps within which moving state has to pay for itself."""
_NOISE = 0.03
"""A predicted gain below this share moves nothing."""
_EXTRA_STAGE = 0.05
"""What a stage beyond the least has to gain, since it also adds messages that are not modelled."""
_LONE_HOLDER = 0.25
"""The price of a pool of one, whose loss sends the run back to its last save."""


@dataclass(frozen=True)
class Candidate:
    id: str
    memory: int
    parts: frozenset[str] = frozenset()
    """Those of which it holds the current state."""


@dataclass(frozen=True)
class _Shape:
    cuts: tuple[int, ...]
    sizes: tuple[int, ...]


class Planner:
    def __init__(self, facts: Facts, wishes: Wishes) -> None:
        self._facts = facts
        self._wishes = wishes
        self._costs = Costs(facts)
        self._batches = facts.order.micro_batches
        self._schedule: Schedule = "1f1b" if wishes.schedule == "auto" else wishes.schedule
        self._most = min(wishes.max_stages or len(facts.layers), len(facts.layers))
        self._least: dict[int, int | None] = {}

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
        if memory not in self._least:
            counts = range(self._wishes.stages, self._most + 1)
            self._least[memory] = next((n for n in counts if self._cut(n, n, memory, window=1)), None)
        return self._least[memory]

    def usable(self, workers: Sequence[Candidate]) -> list[Candidate]:
        """The workers to lay out: all, unless some are too small to form a pipeline with. Empty if too few."""
        for memory in sorted({worker.memory for worker in workers}):
            large = [worker for worker in workers if worker.memory >= memory]
            if (self.least_stages(memory) or math.inf) <= len(large):
                return large
        return []

    def plan(self, workers: Sequence[Candidate], previous: Layout | None = None) -> Layout:
        """The best layout for usable workers. It stays close to the previous one unless a change pays."""
        memory = min(worker.memory for worker in workers)
        options = [self._place(shape, workers, memory, previous) for shape in self._shapes(len(workers), memory)]
        if previous is not None:
            cuts = (0, *(span.stop for span in previous.spans))
            fits = all(self._costs.memory(self._least_window())[ends] <= memory for ends in pairwise(cuts))
            if fits and len(previous.pools) <= len(workers):
                shape = _Shape(cuts, self._sizes(cuts, len(workers)))
                options.append(self._place(shape, workers, memory, previous))
        return min(options, key=lambda layout: self._price(layout, workers, previous))

    def step_seconds(self, layout: Layout) -> float:
        """The busiest stage's work, plus one micro-batch's way through the others, plus the exchange."""
        costs = self._costs
        each = [costs.seconds[span.start, span.stop] for span in layout.spans]
        busiest = max(seconds * (max(quotas) - 1) for seconds, quotas in zip(each, layout.quotas, strict=True))
        trips = [sum(each[i:]) * max(layout.quotas[i]) / span.window for i, span in enumerate(layout.spans)]
        exchange = max(
            1.5 * costs.sums[span.start, span.stop] * (1 - 1 / len(layout.pools[span.stage])) for span in layout.spans
        )
        return float(max(busiest + sum(each), *trips) + exchange / _BYTES_PER_SECOND)

    def _least_window(self) -> int:
        return self._batches if self._schedule == "gpipe" else 1

    def _shapes(self, count: int, memory: int) -> Iterator[_Shape]:
        least = self.least_stages(memory) or 1
        for stages in range(least, min(self._most, count, 2 * least + 3) + 1):
            if shape := self._cut(stages, count, memory, window=stages) or self._cut(stages, count, memory, 1):
                yield shape

    def _cut(self, stages: int, count: int, memory: int, window: int) -> _Shape | None:
        """The cuts whose busiest worker has least to do, with room for up to `window` micro-batches."""
        seconds = self._costs.seconds
        windows = [max(min(window, stages - s, self._batches), self._least_window()) for s in range(stages)]
        allowed = [numpy.triu(self._costs.memory(held) <= memory, k=1) for held in windows]
        smallest = 2 if count >= 2 * stages else 1
        low, high, best = 0.0, 2 * seconds.max() * self._batches + 1e-9, None
        for _ in range(1 if count == stages == 1 else 24):
            limit = high if best is None else (low + high) / 2
            quota = numpy.minimum(limit // numpy.maximum(seconds, 1e-12), self._batches)
            needs = numpy.where(quota > 0, numpy.ceil(self._batches / numpy.maximum(quota, 1)), numpy.inf)
            # The second term prefers even stages among cuts that need equally many workers.
            weights = numpy.maximum(needs, smallest) + (seconds / (seconds.max() + 1e-12)) ** 2 / 2
            cuts, workers = _cheapest([numpy.where(ok, weights, numpy.inf) for ok in allowed])
            if workers < count + 1:
                high, best = limit, cuts
            elif best is None:
                return None
            else:
                low = limit
        return _Shape(best, self._sizes(best, count)) if best else None

    def _sizes(self, cuts: tuple[int, ...], count: int) -> tuple[int, ...]:
        seconds = [self._costs.seconds[ends] for ends in pairwise(cuts)]
        sizes = [2 if count >= 2 * len(seconds) else 1] * len(seconds)
        for _ in range(count - sum(sizes)):
            loads = [(work * math.ceil(self._batches / n), -n) for work, n in zip(seconds, sizes, strict=True)]
            open_stages = [s for s, n in enumerate(sizes) if n < self._batches]
            sizes[max(open_stages, key=loads.__getitem__) if open_stages else sizes.index(min(sizes))] += 1
        return tuple(sizes)

    def _place(self, shape: _Shape, workers: Sequence[Candidate], memory: int, previous: Layout | None) -> Layout:
        ends = list(pairwise(shape.cuts))
        seats = {w: seat for pool in (previous.pools if previous else ()) for seat, w in enumerate(pool)}
        pools: list[list[str]] = [[] for _ in ends]
        placed = set()
        held = {parts: [self._held(parts, range(*e)) for e in ends] for parts in {w.parts for w in workers}}
        ranked = [(-held[w.parts][s], s, seats.get(w.id, math.inf), w.id) for w in workers for s in range(len(ends))]
        for _, stage, _, worker in sorted(ranked):
            if worker not in placed and len(pools[stage]) < shape.sizes[stage]:
                pools[stage].append(worker)
                placed.add(worker)
        spans = [Span(*ends[s], s, self._window(shape, s, memory)) for s in range(len(ends))]
        quotas = [share_out(self._batches, [1.0] * len(pool)) for pool in pools]
        return Layout(tuple(spans), tuple(_seated(pool, seats) for pool in pools), tuple(quotas), self._schedule)

    def _window(self, shape: _Shape, stage: int, memory: int) -> int:
        if self._schedule == "gpipe":
            return self._batches
        # Enough to keep every worker from here to the last stage busy.
        wanted = math.ceil(sum(shape.sizes[stage:]) / shape.sizes[stage])
        wanted += _SLACK if stage < len(shape.sizes) - 1 else 0
        ends = shape.cuts[stage], shape.cuts[stage + 1]
        return next((n for n in range(wanted, 1, -1) if self._costs.memory(n)[ends] <= memory), 1)

    def _held(self, parts: frozenset[str], layers: Sequence[int]) -> int:
        return sum(1 + self._facts.layers[index].cost.state for index in layers if str(index) in parts)

    def _price(self, layout: Layout, workers: Sequence[Candidate], previous: Layout | None) -> float:
        price = self.step_seconds(layout) * (1 + _EXTRA_STAGE * len(layout.pools))
        if min(map(len, layout.pools)) == 1:
            price *= 1 + _LONE_HOLDER
        if previous is None:
            return price
        if [span.stop for span in layout.spans] != [span.stop for span in previous.spans]:
            price *= 1 + _NOISE
        parts = {worker.id: worker.parts for worker in workers}
        moved = max(
            self._costs.state[span.start, span.stop] - self._held(held, span.layers)
            for span in layout.spans
            for held in {parts[worker] for worker in layout.pools[span.stage]}
        )
        return float(price + max(moved, 0) / _BYTES_PER_SECOND / _HORIZON)


def _cheapest(tables: Sequence[numpy.typing.NDArray[numpy.float64]]) -> tuple[tuple[int, ...], float]:
    """The cuts with the least sum of one entry [start, stop] from each stage's table, and that sum."""
    best, starts = tables[0][0], []
    for table in tables[1:]:
        through = best[:, None] + table
        best = through.min(axis=0)
        starts.append(through.argmin(axis=0))
    cuts = [len(best) - 1]
    for start in reversed(starts):
        cuts.append(int(start[cuts[-1]]))
    return (0, *reversed(cuts)), float(best[-1])


def _seated(pool: list[str], seats: dict[str, int]) -> tuple[str, ...]:
    """Keeps workers at their earlier places in a pool, and so in their home pipelines."""
    taken: dict[int, str] = {}
    rest = [w for w in pool if seats.get(w, len(pool)) >= len(pool) or taken.setdefault(seats[w], w) != w]
    return tuple(taken.get(seat) or rest.pop(0) for seat in range(len(pool)))


def _mebibytes(size: float) -> str:
    return f"{size / 2**20:,.0f} MiB" if size >= 2**20 else f"{size:,.0f} bytes"
