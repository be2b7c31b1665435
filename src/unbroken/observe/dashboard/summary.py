"""Downsamples a run's history to what the page draws. The summary's size does not grow with the length of the run."""

import math
from collections import deque
from collections.abc import Iterator
from itertools import islice

import msgspec

from unbroken import events
from unbroken.observe.totals import Totals

_MAX_POINTS = 600  # When the chart of the entire run has this many points, neighbours are merged.
_RECENT_STEPS = 300
_PACE_STEPS = 20  # Throughput is averaged over this many steps.
_MAX_NOTES = 8
_MAX_CHARTED_METRICS = 24
_MAX_LOST_WORKERS = 2000


class ChartPoint(msgspec.Struct):
    """One point of the charts. It aggregates `steps` consecutive steps, up to `step`, and the events among them."""

    step: int = 0
    steps: int = 0
    loss: float | None = None  # A sum over the steps, like `tokens` and `seconds`. None if all were skipped.
    low: float = math.inf  # The lowest loss.
    high: float = -math.inf
    tokens: float = 0.0
    seconds: float = 0.0
    workers: int = 0  # The minimum over the steps.
    marks: dict[str, int] = {}  # Number of events of each kind.
    eval_loss: float | None = None  # Of the last evaluation.
    metrics: dict[str, tuple[float, int]] = {}  # With `grad_norm`. Each has its sum, and the number of steps summed.
    skipped: int = 0  # How many of the steps have no loss.

    def merge(self, later: "ChartPoint") -> "ChartPoint":
        self.workers = min(self.workers, later.workers) if self.steps else later.workers
        self.step, self.steps, self.skipped = later.step, self.steps + later.steps, self.skipped + later.skipped
        self.loss = self.loss if later.loss is None else (self.loss or 0.0) + later.loss
        self.low, self.high = min(self.low, later.low), max(self.high, later.high)
        self.tokens, self.seconds = self.tokens + later.tokens, self.seconds + later.seconds
        self.eval_loss = self.eval_loss if later.eval_loss is None else later.eval_loss
        for name, (total, steps) in later.metrics.items():
            earlier_total, earlier_steps = self.metrics.get(name, (0.0, 0))
            self.metrics[name] = earlier_total + total, earlier_steps + steps
        for kind, count in later.marks.items():
            self.mark(kind, count)
        return self

    def mark(self, kind: str, count: int = 1) -> None:
        self.marks[kind] = self.marks.get(kind, 0) + count


class Note(msgspec.Struct, frozen=True):
    """A row of the page's table of events."""

    time: float
    step: int
    kind: str
    text: str
    more: int = 0  # Number of further events of this kind at the same step.


class Summary:
    """Takes a run's events in order, and keeps the totals, the charts' points and the latest notes."""

    def __init__(self) -> None:
        self.totals = Totals()
        self._evictions: events.SeenEvictions = {}
        self.overall: list[ChartPoint] = []
        self.recent: deque[ChartPoint] = deque(maxlen=_RECENT_STEPS)
        self.pace: deque[ChartPoint] = deque(maxlen=_PACE_STEPS)  # With only the seconds that were spent on the steps.
        self.ranges: dict[str, tuple[float, float]] = {}  # The least and greatest value of each charted metric.
        self.skipped = 0
        self._results: deque[events.Stepped] = deque(maxlen=_RECENT_STEPS)
        self.notes: deque[Note] = deque(maxlen=_MAX_NOTES)
        self.stages: dict[str, int] = {}  # Each worker's last stage, including recently lost workers.
        self.last: events.Stepped | None = None
        self.evaluated: events.Evaluated | None = None
        self._set_aside: tuple[events.Stepped | None, events.Evaluated | None] = None, None  # By --from-save.
        self.eval_seconds = 0.0  # Duration of the last step that included an evaluation.
        self.ended: events.Finished | events.Failed | None = None
        self._width, self._elapsed = 1, 0.0  # Steps per point of `overall`, and seconds put in points so far.
        self._next = ChartPoint()  # Collects the marks of the step in progress.

    def add(self, event: events.Event) -> None:
        if events.is_repeated(event, self._evictions):
            return None
        failovers, workers, was_paused = self.totals.failovers, self.totals.workers, self.totals.use == "paused"
        before, worked = self.totals.current, self._seconds_of_work()
        is_new = self.totals.add(event)
        if isinstance(event, events.Stepped) and (is_new or self.totals.current != before):
            self.last = event  # After a restore, the charts have this step already.
            self._results.append(event.brief())
            self.pace.append(ChartPoint(event.step, 1, tokens=event.count, seconds=self._seconds_of_work() - worked))
        if not is_new:
            return self._follow_repeat(event)
        match event:
            case events.Stepped():
                self._add_step(event)
            case events.Saved():
                for point in self._points_of(event.step):
                    point.mark("saved")
            case events.Evaluated():
                self.evaluated = event
                for point in self._points_of(event.step):
                    point.eval_loss = event.loss
            case events.LaidOut():
                self._record_stages(event)
                if self.totals.failovers > failovers:
                    self._note(event, "failover", f"a new coordinator, on {event.coordinator.host}")
                if was_paused or len(event.workers) != workers:
                    self._note(event, "layout", f"{len(event.workers)} workers in {self.totals.stages} stages")
            case events.Evicted():
                self._note(event, "evicted", f"{event.worker}: {event.reason}")
            case events.Paused():
                self._note(event, "paused", f"the run has {event.have} workers and needs {event.need}")
            case events.Restored():
                self._note(event, "restored", f"the checkpoint of step {event.step}")
            case events.Started():
                self.ended = None
                if event.from_save:
                    self._set_aside = (self.last, self.evaluated) if self.last else self._set_aside
                    self.last, self.evaluated = None, None
                elif (aside := self._set_aside[0]) and aside.step == event.from_step:
                    self.last, self.evaluated = self._set_aside  # The going back was refused.
                self._note(event, "started", f"from step {event.from_step}")
            case events.Warned():
                self._note(event, "warning", event.message)
            case events.Finished() | events.Failed():
                self.ended = event
        return None

    def result_of(self, step: int) -> events.Stepped | None:
        """None unless it is one of the latest steps."""
        return next((event for event in (self.last, *reversed(self._results)) if event and event.step == step), None)

    def _follow_repeat(self, event: events.Event) -> None:
        """After --from-save, the latest evaluation is of a step that the charts have already."""
        if isinstance(event, events.Evaluated) and (self.evaluated is None or event.step > self.evaluated.step):
            self.evaluated = event

    def _seconds_of_work(self) -> float:
        return self.totals.seconds.get("training", 0.0) + self.totals.seconds.get("redoing", 0.0)

    def _add_step(self, event: events.Stepped) -> None:
        elapsed, loss = self.totals.elapsed - self.totals.seconds.get("down", 0.0), event.loss
        seconds, self._elapsed = elapsed - self._elapsed, elapsed
        point = ChartPoint(event.step, 1, loss, loss, loss, event.count, seconds, self.totals.workers, self._next.marks)
        if event.skipped:
            point.loss, point.low, point.high, point.skipped = None, math.inf, -math.inf, 1
            self.skipped += 1
        metrics = {"grad_norm": None if event.skipped else event.grad_norm} | event.metrics
        charted = islice(metrics.items(), _MAX_CHARTED_METRICS)
        point.metrics = {name: (value, 1) for name, value in charted if value is not None}
        for name, (value, _) in point.metrics.items():
            low, high = self.ranges.get(name, (value, value))
            self.ranges[name] = min(low, value), max(high, value)
        self._next = ChartPoint()
        self.eval_seconds = event.seconds if event.evaluated else self.eval_seconds
        self.recent.append(point)
        if len(self.overall) == _MAX_POINTS and self.overall[-1].steps >= self._width:
            self.overall = [a.merge(b) for a, b in zip(self.overall[::2], self.overall[1::2], strict=True)]
            self._width *= 2
        if not self.overall or self.overall[-1].steps >= self._width:
            self.overall.append(ChartPoint())
        self.overall[-1].merge(point)

    def _points_of(self, step: int) -> Iterator[ChartPoint]:
        """The point of each chart that contains `step`. It may not be the last: checkpoints are committed late."""
        for points in (self.overall, self.recent):
            yield from islice((point for point in reversed(points) if point.step - point.steps < step), 1)

    def _record_stages(self, layout: events.LaidOut) -> None:
        current = {worker.id: worker.stage for worker in layout.workers}
        lost = [(worker, stage) for worker, stage in self.stages.items() if worker not in current]
        self.stages = dict(lost[-_MAX_LOST_WORKERS:]) | current

    def _note(self, event: events.Event, kind: str, text: str) -> None:
        self._next.mark(kind)
        last, step = self.notes[-1] if self.notes else None, self.totals.step
        more = self.notes.pop().more + 1 if last and (last.kind, last.step) == (kind, step) else 0
        self.notes.append(Note(event.time, step, kind, text[:2000], more))
