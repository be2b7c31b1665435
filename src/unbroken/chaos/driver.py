"""Trains a job on a fleet while faults strike it, until it finishes, fails or hangs."""

import math
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from unbroken import events
from unbroken.chaos.faults import Fault
from unbroken.chaos.fleet import Fleet
from unbroken.chaos.log import Strike
from unbroken.chaos.striker import Striker
from unbroken.errors import Refused

Show = Callable[[events.Event | Strike], None]

_POLL = 0.01
_START_UP = 600.0
"""Seconds that the hosts may take over their first step."""


@dataclass
class Record:
    """All that happened in a trial."""

    heard: list[events.Event] = field(default_factory=list)
    """Each event once. A host that is cut off may follow a rival coordinator, of which only the steps are kept."""
    strikes: list[Strike] = field(default_factory=list)
    troubles: list[str] = field(default_factory=list)
    """A hang, a failed job, or a host that ended unasked."""


class Driver:
    def __init__(self, fleet: Fleet, striker: Striker, deadline: float, show: Show) -> None:
        self.record = Record(strikes=striker.log)
        self._fleet, self._striker, self._deadline, self._show = fleet, striker, deadline, show
        self._seen: set[bytes] = set()
        self._warnings: set[str] = set()
        self._layout: events.LaidOut | None = None
        self._paused: events.Paused | None = None
        self._started = self._finished = False
        self._step = 0
        self._step_seconds = 0.0
        self._first_step = math.inf
        self._moved = self._disturbed = time.monotonic()

    def run(self, faults: Iterable[Fault], hold_after: float) -> None:
        """Faults wait while the run has been stalled for `hold_after`, as one could end a hang, and so hide it."""
        pending = iter(faults)
        fault, held_back = next(pending, None), 0.0
        while not self._finished and not self.record.troubles:
            before = time.monotonic()
            self._listen()
            now = time.monotonic()
            if not self._striker.calm:
                self._disturbed = now
            self._striker.end_due()
            self._fleet.rotate([worker.pid for worker in self._layout.workers] if self._layout else [], now)
            if now - self._moved > hold_after + 4 * self._step_seconds and fault and fault.kind != "join":
                held_back += now - before if self._step else 0
            elif fault and self._layout and now - self._first_step - held_back >= fault.at and not self._finished:
                if strike := self._striker.strike(fault, self._layout):
                    self._show(strike)
                fault, self._disturbed = next(pending, None), now
            if now - max(self._moved, self._disturbed) > self._hung_after():
                self.record.troubles.append(self._describe_hang())
        if self._finished:
            self._wait_for_exits()

    def _hung_after(self) -> float:
        return 30 + 16 * self._deadline + 8 * self._step_seconds if self._step else _START_UP

    def _describe_hang(self) -> str:
        hang = f"The run hung after step {self._step}: no step in {self._hung_after():.0f} s without a new fault."
        return hang + (f" It needs {self._paused.need} workers, and has {self._paused.have}." if self._paused else "")

    def _wait_for_exits(self) -> None:
        """Even a host that slept through the end has to find that out, and exit."""
        self._striker.end_all()
        end = time.monotonic() + self._hung_after()
        while self._fleet.running and time.monotonic() < end:
            self._listen()
        for host in self._fleet.running:
            self.record.troubles.append(f"Host {host} hung: it did not exit after the run had finished.")

    def _listen(self) -> None:
        exited = self._fleet.exited()
        for host, event in self._fleet.listen(_POLL):
            self._take(host, event)
        for host, status in exited.items():
            asked = host in self._striker.leaving and status in (128 + signal.SIGTERM, -signal.SIGTERM)
            self._striker.leaving.discard(host)
            self._fleet.kill([host])
            if not asked and not (status == 0 and self._finished) and not self.record.troubles:
                self.record.troubles.append(f"Host {host} ended unasked, with status {status}.")

    def _take(self, host: int, event: events.Event) -> None:
        line, cut = msgspec.json.encode(event), self._striker.isolation(host)
        if cut and isinstance(event, events.LaidOut | events.Evicted | events.Paused):
            if cut.coordinator and event.time > cut.time:
                self._seen.add(line)  # It freed nobody, even if the others hear of it once the cut has healed.
            return
        if line in self._seen or (isinstance(event, events.Started) and self._started):
            return
        self._seen.add(line)
        self.record.heard.append(event)
        if self._follow(host, event):
            self._show(event)

    def _follow(self, host: int, event: events.Event) -> bool:
        """Whether the event is worth showing."""
        match event:
            case events.Started():
                self._started = True
            case events.LaidOut() if self._layout is None or event.time > self._layout.time:
                self._layout, self._paused = event, None
            case events.Warned():  # Every host that starts repeats some.
                new = event.message not in self._warnings
                self._warnings.add(event.message)
                return new
            case events.Paused():
                self._paused = event
            case events.Stepped():
                self._moved, self._step = time.monotonic(), event.step
                self._first_step = min(self._first_step, self._moved)
                self._step_seconds = min(self._step_seconds * 1.1 or math.inf, event.seconds)
            case events.Finished():
                first, self._finished = not self._finished, True
                return first
            case events.Failed():
                if event.status == Refused.status and not self._step:
                    raise Refused(event.message)
                if not self.record.troubles:
                    self.record.troubles.append(f"Host {host} failed: {event.message}")
        return True
