"""The order in which a worker runs its passes.

A schedule is data: for each span that a worker holds, a lane of micro-batches with a window. One rule reads it. Of
the passes whose input is here and whose window has room, run the one that is furthest behind in an ideal pipeline.
Unlike a fixed list of passes, that never waits for one message while another pass could run. With one span a stage,
forward passes come first: nobody else can run them, while backward passes that pile up can go to a mate.

    gpipe        one span a stage, the whole step as its window, and no backward pass before the last forward
    1f1b         one span a stage, and a window that lasts until a micro-batch is back from the last stage
    interleaved  several spans a stage, laid down the stages and back up in a V
    zb-h1, zb-v  1f1b and interleaved, with the last backward passes split and their second halves put off
    two-way      two pipelines in opposite directions, as in Chimera and DualPipe: each pool holds one stage of each, so
                 this is zb-v on half as many pools, in which a micro-batch changes workers at the turn

It cannot deadlock. A window is the lowest micro-batches of a lane that are unfinished, and those go forward in any
order. So the lowest of all always finds room. `timeline` checks that for any layout.
"""

import heapq
from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import islice
from typing import NamedTuple

from unbroken.plan.layout import Layout, Routes


class Kind(IntEnum):
    FORWARD = 0
    BACKWARD = 1
    WEIGHTS = 2
    """The second half of a split backward pass."""


class Pass(NamedTuple):
    span: int
    micro_batch: int
    kind: Kind


@dataclass(frozen=True)
class Lane:
    span: int
    micro_batches: tuple[int, ...]
    window: int
    split: int
    """How many of its last backward passes are split."""


def lanes(layout: Layout, routes: Routes, spans: Iterable[int]) -> dict[str, list[Lane]]:
    """The schedule of each worker that holds these spans."""
    found = defaultdict(list)
    for index in spans:
        span = layout.spans[index]
        taken: dict[str, list[int]] = {worker: [] for worker in layout.pools[span.stage]}
        for micro_batch, worker in enumerate(routes[index]):
            taken[worker].append(micro_batch)
        for worker, own in taken.items():
            found[worker].append(Lane(index, tuple(own), span.window, span.split))
    return found


def successor(done: Pass, spans: int) -> Pass | None:
    """The pass that waits for this one's result."""
    span, micro_batch, kind = done
    if kind == Kind.FORWARD:
        return Pass(span, micro_batch, Kind.BACKWARD) if span == spans - 1 else Pass(span + 1, micro_batch, kind)
    return Pass(span - 1, micro_batch, kind) if kind == Kind.BACKWARD and span else None


class Agenda:
    """What one worker still has to do in a step."""

    def __init__(
        self, layout: Layout, own: Sequence[Lane], done: Container[Pass] = (), halves: Iterable[Pass] = ()
    ) -> None:
        """A step that is taken up again has passes that are `done`, and second `halves` that are not."""
        self._lanes = {lane.span: lane for lane in own}
        self._forwards_first = layout.schedule == "gpipe"
        self._spans, self._pipelines = len(layout.spans), max(map(len, layout.pools))
        self._head_start = sum(layout.quotas[0]) + 2 * self._spans if len(own) == 1 else 0
        """Of forward passes, in ticks. With one lane it outlasts the step."""
        self._room = sum(max(lane.window, lane.split) for lane in own)
        self._halves = deque(halves)
        self._errands: list[Pass] = []
        """The forward passes of micro-batches that mates have handed to us."""
        self._follow_up: Pass | None = None
        self._waiting: dict[int, deque[int]] = {}
        self._held: dict[int, list[int]] = {}
        for span, lane in self._lanes.items():
            left = [m for m in lane.micro_batches if Pass(span, m, Kind.BACKWARD) not in done]
            self._waiting[span] = deque(m for m in left if Pass(span, m, Kind.FORWARD) not in done)
            self._held[span] = [m for m in left if Pass(span, m, Kind.FORWARD) in done]

    @property
    def finished(self) -> bool:
        return all(map(self.has_finished, self._lanes))

    @property
    def spans(self) -> Iterable[int]:
        return self._lanes.keys()

    def has_finished(self, span: int) -> bool:
        return not any(self.left(span))

    def left(self, span: int) -> tuple[int, int, int]:
        """How many passes of each kind."""
        forwards = len(self._waiting[span]) + sum(one.span == span for one in self._errands)
        begun = len(self._held[span]) + (self._follow_up is not None and self._follow_up.span == span)
        return forwards, forwards + begun, sum(half.span == span for half in self._halves)

    def own_left(self, span: int) -> int:
        """How many micro-batches, without errands."""
        return len(self._waiting[span]) + len(self._held[span])

    def spare(self, arrived: Container[Pass]) -> list[Pass]:
        """The next passes of the micro-batches that need nothing more from anyone, the most urgent first."""
        last = self._spans - 1
        found = [Pass(span, m, Kind.BACKWARD) for span, held in self._held.items() if span < last for m in held]
        found += [Pass(last, m, Kind.FORWARD) for m in self._waiting.get(last, ())]
        return sorted((one for one in found if not last or one in arrived), key=self._due)

    def give_up(self, one: Pass) -> None:
        (self._waiting if one.kind == Kind.FORWARD else self._held)[one.span].remove(one.micro_batch)

    def adopt(self, span: int, micro_batch: int) -> None:
        self._errands.append(Pass(span, micro_batch, Kind.FORWARD))

    def splits(self, one: Pass) -> bool:
        lane = self._lanes[one.span]
        return one.kind == Kind.BACKWARD and lane.split > 0 and one.micro_batch in lane.micro_batches[-lane.split :]

    def take(self, arrived: Container[Pass], idle: bool = True) -> Pass | None:
        """The pass to run now, given those whose input is here. Second halves wait until the worker is `idle`."""
        if (chosen := self._follow_up) is not None:  # At once, so that an errand needs no place in a window.
            self._follow_up = None
            return chosen
        crowded = len(self._halves) + sum(map(len, self._held.values())) > self._room
        chosen = min(self._ready(arrived), key=self._due, default=None)
        if self._halves and (crowded or (idle and chosen is None)):
            return self._halves.popleft()
        if chosen is not None and chosen in self._errands:
            self._errands.remove(chosen)
            self._follow_up = chosen._replace(kind=Kind.BACKWARD)
        elif chosen is not None and chosen.kind == Kind.FORWARD:
            self._waiting[chosen.span].remove(chosen.micro_batch)
            self._held[chosen.span].append(chosen.micro_batch)
        elif chosen is not None:
            self._held[chosen.span].remove(chosen.micro_batch)
            if self.splits(chosen):
                self._halves.append(chosen._replace(kind=Kind.WEIGHTS))
        return chosen

    def _ready(self, arrived: Container[Pass]) -> list[Pass]:
        ready = [
            one
            for one in self._errands
            if one.span == 0 or one in arrived
            if one.span == self._spans - 1 or one._replace(kind=Kind.BACKWARD) in arrived
        ]
        ready += filter(None, (self._next_forward(span, arrived) for span in self._waiting))
        if not (self._forwards_first and any(self._waiting.values())):
            backwards = (Pass(span, m, Kind.BACKWARD) for span, held in self._held.items() for m in held)
            ready += filter(arrived.__contains__, backwards)
        return ready

    def _next_forward(self, span: int, arrived: Container[Pass]) -> Pass | None:
        held, window = self._held[span], self._lanes[span].window
        for skipped, micro_batch in enumerate(islice(self._waiting[span], window)):
            forward = Pass(span, micro_batch, Kind.FORWARD)
            if span == 0 or forward in arrived:
                return forward if skipped + sum(m < micro_batch for m in held) < window else None
        return None

    def _due(self, one: Pass) -> float:
        """When it would run if each pipeline took in one micro-batch, and moved all on by one span, at each tick."""
        forward = one.kind == Kind.FORWARD and one not in self._errands
        place = one.span - self._head_start if forward else 2 * self._spans - one.span
        return one.micro_batch / self._pipelines + place


class Timed(NamedTuple):
    what: Pass
    start: float
    end: float


def timeline(
    layout: Layout, seconds: Callable[[str, Pass, bool], float], latency: float = 0.0
) -> dict[str, list[Timed]]:
    """Plays one step, and gives each worker's passes in order. Raises if some could never run.

    `seconds` takes the worker, the pass, and whether it is split.
    """
    routes = layout.routes()
    agendas = {worker: Agenda(layout, own) for worker, own in lanes(layout, routes, range(len(routes))).items()}
    played: dict[str, list[Timed]] = {worker: [] for worker in agendas}
    arrived: set[Pass] = set()
    # At the same instant, arrivals come before the workers that look for them.
    wakes: list[tuple[float, bool, str, tuple[Pass, ...]]] = sorted((0.0, True, w, ()) for w in agendas)
    while wakes:
        now, looks, worker, arrivals = heapq.heappop(wakes)
        agenda, own = agendas[worker], played[worker]
        if not looks:
            arrived.update(arrivals)
            heapq.heappush(wakes, (now, True, worker, ()))
        elif not (own and own[-1].end > now) and (chosen := agenda.take(arrived)):
            end = now + seconds(worker, chosen, agenda.splits(chosen))
            own.append(Timed(chosen, now, end))
            heapq.heappush(wakes, (end, True, worker, ()))
            if following := successor(chosen, len(routes)):
                taker = routes[following.span][following.micro_batch]
                heapq.heappush(wakes, (end + (latency if taker != worker else 0), False, taker, (following,)))
    if stuck := [worker for worker, agenda in agendas.items() if not agenda.finished]:
        raise AssertionError(f"The schedule deadlocks at {stuck}.")
    return played
