"""Running totals of a history: what has been counted already, the faults, and where the time went."""

from typing import Literal

import msgspec

from unbroken import events

Use = Literal["training", "starting", "faults", "redoing", "rearranging", "paused", "down"]


class Totals(msgspec.Struct):
    """Small, so that a reader can put it in the store for another to go on from."""

    step: int = 0
    """The highest step that has been reported."""
    steps: int = 0
    tokens: float = 0.0
    evaluated: int = -1
    saved: int = 0
    saved_at: float = 0.0
    workers: int = 0
    stages: int = 0
    evictions: int = 0
    failovers: int = 0
    restores: int = 0
    pauses: int = 0
    coordinator: events.Process | None = None
    generation: int = 0
    seconds: dict[Use, float] = {}
    """Where the time went, from the first event to `booked`."""
    booked: float = 0.0
    """The Unix time up to which `seconds` is counted."""
    use: Use = "starting"
    """What the time since `booked` goes to."""
    usual: float = 0.0
    """Seconds of a recent step that nothing disturbed."""

    @property
    def elapsed(self) -> float:
        return sum(self.seconds.values())

    @property
    def goodput(self) -> float:
        """The share of the time that went to steps which count."""
        return self.seconds.get("training", 0.0) / (self.elapsed or 1.0)

    def take(self, event: events.Event) -> bool:
        """Counts an event. False if it adds nothing: a repeated step, or the work of a coordinator that lost."""
        self.booked = self.booked or event.time
        match event:
            case events.Stepped():
                return self._step(event)
            case events.LaidOut():
                return self._lay_out(event)
            case events.Evaluated():
                if event.step <= self.evaluated:
                    return False
                self.evaluated = event.step
            case events.Saved():
                if event.step <= self.saved:
                    return False
                self.saved, self.saved_at = event.step, event.time
            case events.Started():
                self._book("down", event.time)
                self.steps, self.use, self.coordinator = event.steps, "starting", None
            case events.Evicted():
                self.evictions += 1
                self._blame("faults")
            case events.Paused():
                if self.use == "paused":
                    return False
                self._book(self.use if self.use != "training" else "faults", event.time)
                self.pauses, self.use = self.pauses + 1, "paused"
            case events.Restored():
                if self.use == "starting" or self.coordinator is None:
                    return False  # A resume.
                self.restores += 1
                self._blame("faults")
        return True

    def _step(self, event: events.Stepped) -> bool:
        if event.step <= self.step:
            self._book(self.use if self.use != "training" else "redoing", event.time - event.seconds)
            self._book("redoing", event.time)
            self.use = "training"
            return False
        if self.use == "training" and not event.evaluated:
            self.usual = event.seconds
        # The step that a fault interrupts may be repaired, and then reports only the time of its second half.
        self._book(self.use, event.time - max(event.seconds, self.usual))
        self._book("training", event.time)
        self.step, self.tokens, self.use = event.step, self.tokens + event.count, "training"
        return True

    def _lay_out(self, event: events.LaidOut) -> bool:
        if event.generation < self.generation and self.coordinator:
            return False
        if self.use in ("paused", "starting"):
            self._book(self.use, event.time)
        if self.use == "paused":
            self.use = "rearranging"
        replaced = self.coordinator not in (None, event.coordinator)
        self._blame("faults" if replaced or len(event.workers) < self.workers else "rearranging")
        self.failovers += replaced
        self.coordinator, self.generation = event.coordinator, event.generation
        self.workers, self.stages = len(event.workers), len({worker.stage for worker in event.workers})
        return True

    def _blame(self, use: Use) -> None:
        if self.use in ("training", "rearranging"):
            self.use = use

    def _book(self, use: Use, until: float) -> None:
        """Rivals write at the same time, by clocks of their own. No second is counted twice."""
        if until > self.booked:
            self.seconds[use], self.booked = self.seconds.get(use, 0.0) + until - self.booked, until
