"""The main loop of `unbroken chaos`: follows the hosts' events and injects faults until the run ends or hangs."""

import math
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from unbroken import events
from unbroken.chaos.faults import FATAL, Fault, InjectedFault
from unbroken.chaos.fleet import Fleet
from unbroken.chaos.injector import FaultInjector
from unbroken.comm.messages import host_of
from unbroken.errors import Refused

Show = Callable[[events.Event | InjectedFault], None]

_POLL_SECONDS = 0.01
_STARTUP_SECONDS = 600.0  # Seconds allowed until the first step.


@dataclass
class Observations:
    """Everything that happened during an experiment."""

    run_events: list[events.Event] = field(default_factory=list)
    """Without duplicates. Membership events of a host that is cut off are dropped: it may have its own coordinator."""
    isolated_evictions: list[events.Evicted] = field(default_factory=list)
    """Those that such a host has shown. They end no wait, but must not be of healthy workers either."""
    shown_evictions: dict[tuple[int, int], list[events.Evicted]] = field(default_factory=dict)
    """All that each host has shown, by its number and how often it had been restarted."""
    host_numbers: dict[str, int] = field(default_factory=dict)  # By id, for the hosts that have been in a layout.
    faults: list[InjectedFault] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)  # Hangs, job failures and unexpected exits.


class Driver:
    """Runs one experiment on a fleet whose hosts have been started, and collects the `observed` results."""

    def __init__(self, fleet: Fleet, injector: FaultInjector, deadline: float, show: Show) -> None:
        self.observed = Observations(faults=injector.log)
        self._fleet, self._injector, self._deadline, self._show = fleet, injector, deadline, show
        self._seen: set[bytes] = set()  # Every host prints every event, so duplicates are dropped.
        self._isolated: dict[bytes, InjectedFault] = {}  # What a cut-off coordinator has decided, with its cut.
        self._warnings: set[str] = set()
        self._layout: events.LaidOut | None = None
        self._paused: events.Paused | None = None
        self._started = self._finished = False
        self._step = 0
        self._step_seconds = 0.0  # The time of an undisturbed step. It rises slowly, so that a stall cannot inflate it.
        self._first_step_at = math.inf
        self._progressed_at = self._disturbed_at = time.monotonic()

    def run(self, faults: Iterable[Fault], hold_after: float) -> None:
        """Faults are postponed once the run has stalled for `hold_after` seconds, since a fault could hide a hang."""
        pending = iter(faults)
        fault, postponed = next(pending, None), 0.0
        while not self._finished and not self.observed.problems:
            before = time.monotonic()
            self._listen()
            now = time.monotonic()
            if not self._injector.idle:
                self._disturbed_at = now
            self._injector.end_due()
            self._fleet.rotate([worker.pid for worker in self._layout.workers] if self._layout else [], now)
            if now - self._progressed_at > hold_after + 4 * self._step_seconds and fault and fault.kind != "join":
                postponed += now - before if self._step else 0
            elif fault and self._layout and now - self._first_step_at - postponed >= fault.at and not self._finished:
                if injected := self._injector.inject(fault, self._layout):
                    self._show(injected)
                fault, self._disturbed_at = next(pending, None), now
            if now - max(self._progressed_at, self._disturbed_at) > self._hang_timeout():
                self.observed.problems.append(self._describe_hang())
        if self._finished:
            self._wait_for_exits()

    def _hang_timeout(self) -> float:
        """Seconds with neither a step nor an active fault after which the run counts as hung."""
        return 30 + 16 * self._deadline + 8 * self._step_seconds if self._step else _STARTUP_SECONDS

    def _describe_hang(self) -> str:
        hang = f"The run hung after step {self._step}: no step in {self._hang_timeout():.0f} s without a new fault."
        return hang + (f" It needs {self._paused.need} workers, and has {self._paused.have}." if self._paused else "")

    def _wait_for_exits(self) -> None:
        """Every host must exit, even one that was frozen or cut off when the run finished."""
        self._injector.end_all()
        end = time.monotonic() + self._hang_timeout()
        while self._fleet.running and time.monotonic() < end:
            self._listen()
        for host in self._fleet.running:
            self.observed.problems.append(f"Host {host} hung: it did not exit after the run had finished.")

    def _listen(self) -> None:
        exited = self._fleet.exited()
        for host, event in self._fleet.listen(_POLL_SECONDS):
            self._receive(host, event)
        for host, status in exited.items():
            expected = host in self._injector.leaving and status in (128 + signal.SIGTERM, -signal.SIGTERM)
            self._injector.leaving.discard(host)
            self._fleet.kill([host])
            if not expected and not (status == 0 and self._finished) and not self.observed.problems:
                self.observed.problems.append(f"Host {host} exited unexpectedly with status {status}.")

    def _receive(self, host: int, event: events.Event) -> None:
        line, cut = msgspec.json.encode(event), self._injector.isolation(host)
        if isinstance(event, events.Evicted):
            restarts = sum(f.kind in FATAL and host in f.hosts and f.until is not None for f in self._injector.log)
            self.observed.shown_evictions.setdefault((host, restarts), []).append(event)
        if cut and isinstance(event, events.LaidOut | events.Evicted | events.Paused):
            if isinstance(event, events.Evicted):
                self.observed.isolated_evictions.append(event)
            if cut.coordinator and event.time > cut.time:
                self._isolated[line] = cut
            return
        if (cut := self._isolated.get(line)) and not self._has_crossed(event, cut):
            return
        if line in self._seen or (isinstance(event, events.Started) and self._started):
            return
        self._seen.add(line)
        self.observed.run_events.append(event)
        if self._track(host, event):
            self._show(event)

    def _has_crossed(self, event: events.Event, cut: InjectedFault) -> bool:
        """Whether another host shows this eviction while the cut lasts, as it can if that is one-way."""
        return isinstance(event, events.Evicted) and self._injector.isolation(cut.hosts[0]) == cut

    def _track(self, host: int, event: events.Event) -> bool:
        """Updates the run's state. Returns whether the event should be shown."""
        match event:
            case events.Started():
                self._started = True
            case events.LaidOut() if self._layout is None or event.time > self._layout.time:
                self._layout, self._paused = event, None
                for worker in (w for w in event.workers if host_of(w.id) not in self.observed.host_numbers):
                    if (number := self._fleet.host_of(worker.pid)) is not None:
                        self.observed.host_numbers[host_of(worker.id)] = number
            case events.Warned():  # Every host repeats some warnings when it starts.
                new = event.message not in self._warnings
                self._warnings.add(event.message)
                return new
            case events.Paused():
                self._paused = event
            case events.Stepped():
                self._progressed_at, self._step = time.monotonic(), event.step
                self._first_step_at = min(self._first_step_at, self._progressed_at)
                self._step_seconds = min(self._step_seconds * 1.1 or math.inf, event.seconds)
            case events.Finished():
                first, self._finished = not self._finished, True
                return first
            case events.Failed():
                if event.status == Refused.status and not self._step:
                    raise Refused(event.message)
                if not self.observed.problems:
                    self.observed.problems.append(f"Host {host} failed: {event.message}")
        return True
