"""Within a step, a worker that has fallen behind hands micro-batches to a mate in its pool that is ahead.

An errand is one micro-batch in one span, once all that its passes need is here: the input, and the gradient that came
back. The giver forgets its forward pass, as if it had been lost, and the mate runs both passes, as in a repair. The
result returns through the giver, so no other worker need know. journal/errands.md has the designs that lost to this.

Load reports cost processor time, so a worker sends none until it finds that its step is taking longer than usual. It
then asks its mates for help. A mate that is ahead offers to take some chunks' micro-batches, and its sums for those
chunks are final only once the worker that asked has said that no more will come.
"""

import math
from collections.abc import Container, Sequence
from dataclasses import dataclass

import msgspec

from unbroken.exact.facts import Facts
from unbroken.plan.butterfly import hops
from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Agenda, Kind, Pass

_LEAD = 1.15
"""A giver must have so many times its mate's work left. A forward pass is wasted, and speeds do not last."""
_LEAST_SECONDS = 0.02
"""Less is not worth a letter."""
_KEPT = 1
"""Passes that a mate could run at once, which a giver keeps for itself."""
_NEWS, _LATE_NEWS = 0.125, 0.2
"""Mates are told when our work left has fallen by this share of the step's, or by this share of itself."""
_LATE, _EARLIEST = 1.03, 0.4
"""A worker asks for help if its passes will take so many times their usual time, once this share of them is done."""
_ASKED = 7
"""The most mates that it asks."""
_MEMORY = 0.4
"""Of a step's work, over which a worker's pace is averaged. With less, errands go to whoever was just lucky."""


class Standing(msgspec.Struct, frozen=True, array_like=True):
    """What a worker tells a mate."""

    turn: int
    left: float
    """Seconds of passes that it has yet to run."""
    each: float | None
    """Seconds that it needs for a micro-batch in all of the stage's spans. None if it cannot tell yet."""
    capacity: int
    """For how many errands from each mate it has memory, in this turn."""
    open: frozenset[int]
    """The spans of which it may still hand over some."""
    given: tuple[tuple[int, int], ...]
    """New errands for this mate, each a span and a micro-batch."""
    offered: frozenset[int]
    """The spans of which it takes errands from this mate."""


def mates_of(layout: Layout, worker: str) -> list[str]:
    """Its row in the pool's exchange, with which it is in touch anyway."""
    way = hops(layout.pools[layout.stage_of(worker)], worker, range(0))
    return sorted({piece.peer for hop in way[:1] for piece in (*hop.gives, *hop.takes)})


class Pace:
    """How long this worker's passes take of late. Work is counted in seconds as the survey measured them."""

    def __init__(self, facts: Facts, layout: Layout, stage: int) -> None:
        self._work: dict[int, tuple[float, ...]] = {}
        for index, span in enumerate(layout.spans):
            if span.stage == stage:
                costs = [(x.forward, x.backward, x.deferrable) for x in facts.layers[span.start : span.stop]]
                self._work[index] = tuple(map(math.fsum, zip(*costs, strict=True)))
        self.each = sum(map(self.of_errand, self._work)) or 1e-9
        forward = sum(work[Kind.FORWARD] for work in self._work.values()) / self.each
        # GPipe runs all forward passes first, and a micro-batch that has reached the loss cannot be handed over.
        self.earliest = _EARLIEST * (forward if layout.schedule == "gpipe" else 1)
        """The share of a step's work that a worker does before it may ask for help."""
        self._horizon = _MEMORY * self.each * facts.order.micro_batches / len(layout.pools[stage])
        self._seconds = self._done = 0.0
        self.usual = 0.0
        """Seconds that a step's passes have taken of late. Quotas make that about the same for all of a pool."""

    @property
    def factor(self) -> float | None:
        """Our seconds for each second of the survey's. None before the first pass."""
        return self._seconds / self._done if self._done else None

    def of_errand(self, span: int) -> float:
        return self._work[span][Kind.FORWARD] + self._work[span][Kind.BACKWARD]

    def left(self, agenda: Agenda) -> float:
        return sum(n * cost for s, costs in self._work.items() for n, cost in zip(agenda.left(s), costs, strict=True))

    def ran(self, one: Pass, split: bool, seconds: float) -> float:
        """Returns the pass's work."""
        work = self._work[one.span][one.kind] - split * self._work[one.span][Kind.WEIGHTS]
        kept = math.exp(-work / self._horizon)
        self._seconds, self._done = self._seconds * kept + seconds, self._done * kept + work
        return work


@dataclass
class _Mate:
    open: frozenset[int] = frozenset()
    left: float = math.inf
    """As it last said. We do not count the time since, as it may have spent that waiting."""
    each: float | None = None
    capacity: int = 0
    takes: frozenset[int] = frozenset()
    offered: frozenset[int] = frozenset()
    """The spans for which it has offered to help us, and those for which we have offered to help it."""
    given: int = 0
    untold: tuple[tuple[int, int], ...] = ()
    """How many errands we gave it, and those of which it has yet to hear."""
    told_open: frozenset[int] = frozenset()
    told_left: float = math.inf


class Errands:
    """One worker's part in them, in one turn. It has no sockets or clocks."""

    def __init__(self, turn: int, agenda: Agenda, pace: Pace, mates: Sequence[str], capacity: int) -> None:
        """Each mate keeps to `capacity` itself, since it may hand over many before it hears from us again."""
        self.givers: dict[tuple[int, int], str] = {}
        """Of the errands that we took, by span and micro-batch."""
        self._turn, self._agenda, self._pace, self._capacity = turn, agenda, pace, capacity
        self._mates = {mate: _Mate() for mate in mates}
        self._asked: Sequence[str] = ()
        self._involved: dict[str, _Mate] = {}
        """The mates that we have asked, or that have asked us."""
        self._final: set[int] = set()
        self._planned = pace.left(agenda)
        self._work = self._seconds = 0.0

    @property
    def busy(self) -> float:
        """The seconds that our own quota took, or would have taken."""
        return self._seconds * self._planned / self._work if self._work else self._seconds

    def finish(self) -> float:
        """Returns `busy`. A worker that needed help asks early in its next step too."""
        needed = any(mate.given for mate in self._involved.values())
        usual = (self._pace.usual + self.busy) / 2 if self._pace.usual else self.busy
        self._pace.usual = min(usual, self._pace.usual or self._seconds) if needed else usual
        return self.busy

    def giver_of(self, one: Pass) -> str | None:
        """The mate for whom we run this pass, if it is part of an errand."""
        return self.givers.get((one.span, one.micro_batch))

    def ran(self, one: Pass, split: bool, seconds: float) -> None:
        self._work += self._pace.ran(one, split, seconds)
        self._seconds += seconds
        if self._asked or not self._mates or self._work < self._pace.earliest * self._planned:
            return
        left = (self._pace.factor or 0.0) * self._pace.left(self._agenda)
        if self._seconds + left > _LATE * self._pace.usual + _LEAST_SECONDS and left > 2 * _LEAST_SECONDS:
            names = list(self._mates)
            start = (self._turn * _ASKED + one.micro_batch) % len(names)
            self._asked = [*names[start:], *names[:start]][:_ASKED]
            self._involved |= {name: self._mates[name] for name in self._asked}

    def hear(self, name: str, standing: Standing) -> None:
        if standing.turn == self._turn:
            mate = self._involved[name] = self._mates[name]
            mate.open, mate.left, mate.each = standing.open, standing.left, standing.each
            mate.capacity, mate.takes = standing.capacity, standing.offered
            for span, micro_batch in standing.given:
                self.givers[span, micro_batch] = name
                self._agenda.adopt(span, micro_batch)

    def has_finished(self, span: int) -> bool:
        """Whether our sums for it are final: we have no pass left, and no mate can still hand us one."""
        done = span not in self._final and self._agenda.has_finished(span)
        if done and not any(span in mate.open & mate.offered for mate in self._involved.values()):
            self._final.add(span)
        return span in self._final

    def choose(self, arrived: Container[Pass]) -> tuple[str, Pass] | None:
        """A pass to hand over, and to whom."""
        willing = {name: m for name, m in self._involved.items() if m.takes and m.each and m.given < m.capacity}
        if not willing:
            return None
        factor = self._pace.factor or 0.0
        left = factor * self._pace.left(self._agenda)
        if all(_LEAD * mate.left >= left for mate in willing.values()):
            return None
        for one in reversed(self._agenda.spare(arrived)[_KEPT:]):
            if takers := [name for name, mate in willing.items() if one.span in mate.takes & mate.told_open]:
                seconds, name = min((self._seconds_with(one, name), name) for name in takers)
                margin = max(factor * self._pace.of_errand(one.span) / 2, _LEAST_SECONDS)
                return (name, one) if _LEAD * seconds + margin < left else None
        return None

    def hand_over(self, name: str, one: Pass) -> None:
        self._agenda.give_up(one)
        self._mates[name].left = self._seconds_with(one, name)
        self._mates[name].given += 1
        self._mates[name].untold += ((one.span, one.micro_batch),)

    def standings(self) -> dict[str, Standing]:
        """What to tell whom now."""
        if not self._involved:
            return {}
        factor = self._pace.factor or 0.0
        left, each = factor * self._pace.left(self._agenda), factor * self._pace.each or None
        still = frozenset(span for span in self._agenda.spans if self._agenda.own_left(span) > 1)
        told = {}
        for name, mate in self._involved.items():
            open_to_it = still if name in self._asked else frozenset()
            helping = self._is_worth_offering(mate, left)
            if helping or mate.untold or open_to_it != mate.told_open:
                mate.offered |= mate.open - self._final if helping else frozenset()
                told[name] = Standing(self._turn, left, each, self._capacity, open_to_it, mate.untold, mate.offered)
                mate.untold, mate.told_open, mate.told_left = (), open_to_it, left
        return told

    def _is_worth_offering(self, mate: _Mate, left: float) -> bool:
        """Whether a mate that has asked should hear how much we have left."""
        if not (self._capacity and self._pace.factor and mate.open - self._final):
            return False
        if not mate.offered:
            return _LEAD * left + self._pace.factor * self._pace.each < mate.left
        fall = mate.told_left - left
        news = min(_NEWS * self._planned * self._pace.factor, _LATE_NEWS * left)
        return fall < -_LEAST_SECONDS or fall > max(news, _LEAST_SECONDS, self._pace.factor * self._pace.each / 2)

    def _seconds_with(self, one: Pass, name: str) -> float:
        """What a mate would have left to do with this errand."""
        mate = self._mates[name]
        return mate.left + (mate.each or 0.0) * self._pace.of_errand(one.span) / self._pace.each
