"""Running totals over a run's events: progress, counts of failures, and a breakdown of wall-clock time.

The page, the metrics and the trackers all get their goodput from here, by one rule. Each step ends a gap that began
with the step before. If nothing happened in the gap, all of it was that step's work. Otherwise its work is what such a
step has usually taken of late, and the rest is lost to whatever happened.
"""

import statistics
from typing import Literal

import msgspec

from unbroken import events

Use = Literal["training", "starting", "faults", "redoing", "rearranging", "paused", "down"]
"""What time was spent on. "redoing" is steps repeated after a restore, and "rearranging" is joins and new layouts."""
_RECENT_GAPS = 5


class Totals(msgspec.Struct):
    """The totals so far. They are stored in the headers of TensorBoard files, so field names must not change."""

    step: int = 0  # The highest step reported.
    steps: int = 0
    tokens: float = 0.0
    evaluated: int = -1  # The highest step evaluated.
    evaluated_sets: dict[str, int] = {}  # Likewise by the sets' names, since a resume may add a set.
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
    current: int = 0  # The step that the run has now. It is below `step` while steps are computed again.
    gaps: list[float] = []  # The seconds of the last undisturbed steps.
    evaluating_gaps: list[float] = []  # Likewise for the steps that include an evaluation.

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
                if not (new := self.new_sets(event)):
                    return False
                self.evaluated = max(self.evaluated, event.step)
                self.evaluated_sets = self.evaluated_sets | {one.name: event.step for one in new}
            case events.Saved():
                if event.step <= self.saved:
                    return False
                self.saved, self.saved_at = event.step, event.time
            case events.Started():
                self.stop(last_alive=min(event.down_since, event.time), down_until=event.time)
                self.steps, self.current, self.use, self.coordinator = event.steps, event.from_step, "starting", None
                # A plain resume from a later step shows that a going back was refused.
                if event.from_step > self.saved or (event.from_save and event.from_step != self.saved):
                    self.saved, self.saved_at = event.from_step, event.time
            case events.Evicted():
                self.evictions += 1
                self._set_cause("faults")
            case events.Paused():
                if self.use == "paused":
                    return False
                self.wait_until(event.time)
                self.pauses, self.use = self.pauses + 1, "paused"
            case events.Restored():
                self.current = event.step
                if self.use == "starting" or self.coordinator is None:
                    return False  # A resume, not a recovery from a failure.
                self.restores += 1
                self._set_cause("faults")
        return True

    def new_sets(self, event: events.Evaluated) -> list[events.Evaluated]:
        """Those of its results that repeat no earlier one."""
        unknown = -1 if self.evaluated_sets else self.evaluated  # Stored totals may lack the names.
        return [one for one in event.each_set() if event.step > self.evaluated_sets.get(one.name, unknown)]

    def copy(self) -> "Totals":
        return msgspec.structs.replace(self, seconds=dict(self.seconds))

    def wait_until(self, time: float) -> None:
        """Books the time since `booked` as lost, although no step has ended the gap yet."""
        self._charge("faults" if self.use == "training" else self.use, time)

    def stop(self, last_alive: float, down_until: float = 0.0) -> None:
        """Books the end of a run. A pause or a recovery has lasted for as long as the run was alive."""
        if self.use != "training":
            self.wait_until(last_alive)
        self._charge("down", down_until)

    def _add_step(self, event: events.Stepped) -> bool:
        is_new = event.step > self.step
        has_gone_back = event.step < self.current and self.use != "training" and event.time > self.booked
        if event.held_up and event.time > self.booked:
            self._set_cause("faults")
        if not (is_new or has_gone_back or event.step == self.current + 1):
            return False  # Two coordinators have reported it.
        self._book_gap(event, "training" if is_new else "redoing")
        self.current, self.use = event.step, "training"
        if is_new:
            self.step, self.tokens = event.step, self.tokens + event.count
        return is_new

    def _book_gap(self, event: events.Stepped, work: Use) -> None:
        """The rule of this module, for the gap that the `event` ends."""
        gap = event.time - self.booked
        recent = self.evaluating_gaps if event.evaluated else self.gaps
        usual = statistics.median_low(recent) if recent else min(event.seconds, gap)
        own = gap if self.use == "training" else usual
        if own > 0 and (self.use == "training" or not recent):
            recent[:] = [*recent, own][-_RECENT_GAPS:]
        self._charge(self.use, event.time - own)
        self._charge(work, event.time)

    def _add_layout(self, event: events.LaidOut) -> bool:
        if event.generation < self.generation and self.coordinator:
            return False
        if self.use in ("paused", "starting"):
            self.wait_until(event.time)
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
