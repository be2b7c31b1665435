"""A history boiled down to what the page draws. Its size does not grow with the run's length."""

import math
from collections import deque
from collections.abc import Iterator
from itertools import islice

import msgspec

from unbroken import events
from unbroken.observe.totals import Totals

_SLICES = 600
_RECENT_STEPS = 300
_NOTES = 8
_LOST = 2000


class Slice(msgspec.Struct):
    """One point of the charts: consecutive steps, and the events that came with them."""

    step: int = 0
    """The last of these steps."""
    steps: int = 0
    loss: float = 0.0
    """Summed, as `tokens` and `seconds` are."""
    low: float = math.inf
    high: float = -math.inf
    tokens: float = 0.0
    seconds: float = 0.0
    workers: int = 0
    """The fewest workers that any of these steps had."""
    marks: dict[str, int] = {}
    """How many events there were of each kind."""
    held_out: float | None = None
    """The last evaluation."""

    def absorb(self, later: "Slice") -> "Slice":
        self.workers = min(self.workers, later.workers) if self.steps else later.workers
        self.step, self.steps, self.loss = later.step, self.steps + later.steps, self.loss + later.loss
        self.low, self.high = min(self.low, later.low), max(self.high, later.high)
        self.tokens, self.seconds = self.tokens + later.tokens, self.seconds + later.seconds
        self.held_out = self.held_out if later.held_out is None else later.held_out
        for kind, count in later.marks.items():
            self.mark(kind, count)
        return self

    def mark(self, kind: str, count: int = 1) -> None:
        self.marks[kind] = self.marks.get(kind, 0) + count


class Note(msgspec.Struct, frozen=True):
    time: float
    step: int
    kind: str
    text: str
    more: int = 0
    """How many further notes of this kind the same step had."""


class Summary:
    def __init__(self) -> None:
        self.totals = Totals()
        self.whole: list[Slice] = []
        self.recent: deque[Slice] = deque(maxlen=_RECENT_STEPS)
        self.notes: deque[Note] = deque(maxlen=_NOTES)
        self.stages: dict[str, int] = {}
        """Where the latest workers were, lost ones too."""
        self.last: events.Stepped | None = None
        self.held_out: float | None = None
        self.evaluating = 0.0
        """Seconds of the last step that had an evaluation."""
        self.ended: events.Finished | events.Failed | None = None
        self._width, self._elapsed = 1, 0.0
        self._next = Slice()

    def take(self, event: events.Event) -> None:
        failovers, workers = self.totals.failovers, self.totals.workers
        if not self.totals.take(event):
            return
        match event:
            case events.Stepped():
                self._step(event)
            case events.Saved():
                for own in self._holding(event.step):
                    own.mark("saved")
            case events.Evaluated():
                self.held_out = event.loss
                for own in self._holding(event.step):
                    own.held_out = event.loss
            case events.LaidOut():
                self._remember(event)
                if self.totals.failovers > failovers:
                    self._note(event, "failover", f"a new coordinator, on {event.coordinator.host}")
                if len(event.workers) != workers:
                    self._note(event, "layout", f"{len(event.workers)} workers in {self.totals.stages} stages")
            case events.Evicted():
                self._note(event, "evicted", f"{event.worker}: {event.reason}")
            case events.Paused():
                self._note(event, "paused", f"it has {event.have} workers and needs {event.need}")
            case events.Restored():
                self._note(event, "restored", f"the save of step {event.step}")
            case events.Started():
                self.ended = None
                self._note(event, "started", f"from step {event.from_step}")
            case events.Warned():
                self._note(event, "warning", event.message)
            case events.Finished() | events.Failed():
                self.ended = event

    def _step(self, event: events.Stepped) -> None:
        elapsed, loss = self.totals.elapsed, event.loss
        seconds, self._elapsed = elapsed - self._elapsed, elapsed
        one = Slice(event.step, 1, loss, loss, loss, event.count, seconds, self.totals.workers, self._next.marks)
        self.last, self._next = event, Slice()
        self.evaluating = event.seconds if event.evaluated else self.evaluating
        self.recent.append(one)
        if len(self.whole) == _SLICES and self.whole[-1].steps >= self._width:
            self.whole = [a.absorb(b) for a, b in zip(self.whole[::2], self.whole[1::2], strict=True)]
            self._width *= 2
        if not self.whole or self.whole[-1].steps >= self._width:
            self.whole.append(Slice())
        self.whole[-1].absorb(one)

    def _holding(self, step: int) -> Iterator[Slice]:
        """A save is sealed some steps after its own."""
        for slices in (self.whole, self.recent):
            yield from islice((own for own in reversed(slices) if own.step - own.steps < step), 1)

    def _remember(self, layout: events.LaidOut) -> None:
        now = {worker.id: worker.stage for worker in layout.workers}
        lost = [(worker, stage) for worker, stage in self.stages.items() if worker not in now]
        self.stages = dict(lost[-_LOST:]) | now

    def _note(self, event: events.Event, kind: str, text: str) -> None:
        self._next.mark(kind)
        last, step = self.notes[-1] if self.notes else None, self.totals.step
        more = self.notes.pop().more + 1 if last and (last.kind, last.step) == (kind, step) else 0
        self.notes.append(Note(event.time, step, kind, text[:500], more))
