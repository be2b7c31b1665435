"""Running totals over a run's events: progress, counts of failures, and a breakdown of wall-clock time."""

from typing import Literal

import msgspec

from unbroken import events

Use = Literal["training", "starting", "faults", "redoing", "rearranging", "paused", "down"]
"""What time was spent on. "redoing" is steps repeated after a restore, and "rearranging" is joins and new layouts."""


class Totals(msgspec.Struct):
    """The totals so far. They are stored in the headers of TensorBoard files, so field names must not change."""

    step: int = 0  # The highest step reported.
    steps: int = 0
    tokens: float = 0.0
    evaluated: int = -1  # The highest step evaluated.
    saved: int = 0  # The step of the newest checkpoint.
    saved_at: float = 0.0
    workers: int = 0
    stages: int = 0
    evictions: int = 0
    failovers: int = 0
    restores: int = 0
    pauses: int = 0
    coordinator: events.Process | None = None
    generation: int = 0
    seconds: dict[Use, float] = {}  # The time from the first event until `booked`, by use.
    booked: float = 0.0  # Unix time up to which `seconds` is counted.
    use: Use = "starting"  # What the time since `booked` will be charged to.
    usual: float = 0.0  # Duration of a recent undisturbed step, in seconds.

    @property
    def elapsed(self) -> float:
        return sum(self.seconds.values())

    @property
    def goodput(self) -> float:
        """The share of the time that was spent computing new steps."""
        return self.seconds.get("training", 0.0) / (self.elapsed or 1.0)

    def add(self, event: events.Event) -> bool:
        """Counts an event. Returns False if it is redundant, like a repeated step or a deposed coordinator's layout."""
        self.booked = self.booked or event.time
        match event:
            case events.Stepped():
                return self._add_step(event)
            case events.LaidOut():
                return self._add_layout(event)
            case events.Evaluated():
                if event.step <= self.evaluated:
                    return False
                self.evaluated = event.step
            case events.Saved():
                if event.step <= self.saved:
                    return False
                self.saved, self.saved_at = event.step, event.time
            case events.Started():
                self._charge("down", event.time)
                self.steps, self.use, self.coordinator = event.steps, "starting", None
                # A plain resume from a later step shows that a going back was refused.
                if event.from_step > self.saved or (event.from_save and event.from_step != self.saved):
                    self.saved, self.saved_at = event.from_step, event.time
            case events.Evicted():
                self.evictions += 1
                self._set_cause("faults")
            case events.Paused():
                if self.use == "paused":
                    return False
                self._charge(self.use if self.use != "training" else "faults", event.time)
                self.pauses, self.use = self.pauses + 1, "paused"
            case events.Restored():
                if self.use == "starting" or self.coordinator is None:
                    return False  # A resume, not a recovery from a failure.
                self.restores += 1
                self._set_cause("faults")
        return True

    def _add_step(self, event: events.Stepped) -> bool:
        if event.step <= self.step:
            self._charge(self.use if self.use != "training" else "redoing", event.time - event.seconds)
            self._charge("redoing", event.time)
            self.use = "training"
            return False
        if self.use == "training" and not event.evaluated:
            self.usual = event.seconds
        # A step that was interrupted reports all its attempts, of which only a usual step's time was training.
        was_interrupted = self.use in ("faults", "rearranging") and self.usual
        self._charge(self.use, event.time - (self.usual if was_interrupted else max(event.seconds, self.usual)))
        self._charge("training", event.time)
        self.step, self.tokens, self.use = event.step, self.tokens + event.count, "training"
        return True

    def _add_layout(self, event: events.LaidOut) -> bool:
        if event.generation < self.generation and self.coordinator:
            return False
        if self.use in ("paused", "starting"):
            self._charge(self.use, event.time)
        if self.use == "paused":
            self.use = "rearranging"
        replaced = self.coordinator not in (None, event.coordinator)
        self._set_cause("faults" if replaced or len(event.workers) < self.workers else "rearranging")
        self.failovers += replaced
        self.coordinator, self.generation = event.coordinator, event.generation
        self.workers, self.stages = len(event.workers), len({worker.stage for worker in event.workers})
        return True

    def _set_cause(self, use: Use) -> None:
        """Charges the current delay to `use`, unless it already has a more serious cause."""
        if self.use in ("training", "rearranging"):
            self.use = use

    def _charge(self, use: Use, until: float) -> None:
        """Charges the time from `booked` to `until`. No time counts twice, even if coordinators' terms overlap."""
        if until > self.booked:
            self.seconds[use], self.booked = self.seconds.get(use, 0.0) + until - self.booked, until
