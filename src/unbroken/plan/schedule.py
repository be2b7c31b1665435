"""The order in which a worker runs its passes.

A schedule is data: for each span that a worker holds, a lane of micro-batches with a window. One rule reads it:
go forward if the window has room and the input is here, and otherwise go backward. With a window of the number
of stages left that is 1F1B, and with the whole step as the window it is GPipe. Unlike a fixed list of passes,
it never waits for one message while another pass could run.

It cannot deadlock. Every lane goes forward in rising order, so the lowest unfinished micro-batch always finds
room in every window. `timeline` checks that for any layout.
"""

import heapq
from collections import deque
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from unbroken.plan.layout import Layout


class Pass(NamedTuple):
    span: int
    micro_batch: int
    backward: bool


@dataclass(frozen=True)
class Lane:
    span: int
    micro_batches: tuple[int, ...]
    window: int


def lanes(layout: Layout, stage: int) -> dict[str, list[Lane]]:
    """The schedule of each worker of a stage."""
    taken: dict[str, list[int]] = {worker: [] for worker in layout.pools[stage]}
    for micro_batch, worker in enumerate(layout.owners(stage)):
        taken[worker].append(micro_batch)
    spans = [(index, span) for index, span in enumerate(layout.spans) if span.stage == stage]
    return {worker: [Lane(i, tuple(own), span.window) for i, span in spans] for worker, own in taken.items()}


def successor(done: Pass, spans: int) -> Pass | None:
    """The pass that waits for this one's result."""
    if done.backward:
        return done._replace(span=done.span - 1) if done.span else None
    return done._replace(backward=True) if done.span == spans - 1 else done._replace(span=done.span + 1)


class Agenda:
    """What one worker still has to do in a step."""

    def __init__(self, layout: Layout, own: Sequence[Lane]) -> None:
        self._lanes = own
        self._forwards_first = layout.schedule == "gpipe"
        self._waiting = {lane.span: deque(lane.micro_batches) for lane in own}
        self._held: dict[int, list[int]] = {lane.span: [] for lane in own}

    @property
    def finished(self) -> bool:
        return all(map(self.has_finished, self._waiting))

    def has_finished(self, span: int) -> bool:
        return not self._waiting[span] and not self._held[span]

    def take(self, arrived: Container[Pass]) -> Pass | None:
        """The pass to run now, given the passes whose input is here."""
        for lane in self._lanes:
            waiting, held = self._waiting[lane.span], self._held[lane.span]
            if waiting and len(held) < lane.window:
                forward = Pass(lane.span, waiting[0], backward=False)
                if lane.span == 0 or forward in arrived:
                    held.append(waiting.popleft())
                    return forward
        if self._forwards_first and any(self._waiting.values()):
            return None
        for lane in self._lanes:
            for micro_batch in self._held[lane.span]:
                if (backward := Pass(lane.span, micro_batch, backward=True)) in arrived:
                    self._held[lane.span].remove(micro_batch)
                    return backward
        return None


class Timed(NamedTuple):
    what: Pass
    start: float
    end: float


def timeline(layout: Layout, seconds: Callable[[str, Pass], float], latency: float = 0.0) -> dict[str, list[Timed]]:
    """Plays one step, and gives each worker's passes in order. Raises if some could never run."""
    stages = range(len(layout.pools))
    owners = [layout.owners(stage) for stage in stages]
    agendas = {worker: Agenda(layout, own) for stage in stages for worker, own in lanes(layout, stage).items()}
    played: dict[str, list[Timed]] = {worker: [] for worker in agendas}
    arrived: set[Pass] = set()
    # At the same instant, arrivals come before the workers that look for them.
    wakes: list[tuple[float, bool, str, tuple[Pass, ...]]] = sorted((0.0, True, w, ()) for w in agendas)
    while wakes:
        now, looks, worker, arrivals = heapq.heappop(wakes)
        if not looks:
            arrived.update(arrivals)
            heapq.heappush(wakes, (now, True, worker, ()))
        elif not (played[worker] and played[worker][-1].end > now) and (chosen := agendas[worker].take(arrived)):
            end = now + seconds(worker, chosen)
            played[worker].append(Timed(chosen, now, end))
            heapq.heappush(wakes, (end, True, worker, ()))
            if following := successor(chosen, len(layout.spans)):
                taker = owners[layout.spans[following.span].stage][following.micro_batch]
                heapq.heappush(wakes, (end + (latency if taker != worker else 0), False, taker, (following,)))
    if stuck := [worker for worker, agenda in agendas.items() if not agenda.finished]:
        raise AssertionError(f"The schedule deadlocks at {stuck}.")
    return played
