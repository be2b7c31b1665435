"""Who is on which connection: between the switchboard and the rules. No sockets or clocks."""

from msgspec.structs import replace

from unbroken.coordinator.audience import Audience
from unbroken.coordinator.election import Candidacy
from unbroken.coordinator.machine import Coordinator
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.switchboard import Switchboard
from unbroken.coordinator.tenure import Tenure
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.lines import Lines, Route

ROLL_SECONDS = 1.0
"""Between two calls of the roll."""
_ECHO = 0.05
"""Share of the deadline. A worker that has heard nothing for so long gets an answer to its report."""
_STAMP = 0.1
"""Likewise one whose stamp is so old, however many orders it gets."""
_REPEAT = 0.2
"""Share of the deadline. An order that went over a connection which is still open is not sent again sooner."""


class Reception:
    def __init__(self, candidacy: Candidacy, machine: Coordinator, tenure: Tenure, lines: Lines, address: str) -> None:
        deadline, generation = machine.charter.deadline, machine.charter.generation
        self._candidacy, self._machine, self._tenure = candidacy, machine, tenure
        self._switchboard = Switchboard(lines, deadline)
        self.relays = Relays(address, candidacy.relays, candidacy.settings.fan_in, deadline)
        self.audience = Audience(generation, deadline, self._switchboard.send, self.relays, candidacy.hosts)
        self._routes: dict[str, Route] = {}
        self._serials: dict[str, int] = {}
        self._ordered: dict[Route, tuple[m.ToWorker, float]] = {}
        self._heard: dict[Route, float] = {}

    def take_messages(self, now: float, most: int) -> int:
        """Returns how many there were."""
        messages, ping = list(self._switchboard.receive(most)), self._ping()
        for route, message in messages:
            match message:
                case m.Report():
                    self._take_report(route, message, now, ping)
                case m.Watch():
                    self._take_watch(route, message)
                case m.Farewell():
                    if self._routes.get(message.worker) == route:
                        self._forget(message.worker)
                    self._machine.farewell(message)
        if not messages:
            self._switchboard.has_read_all(now)
        return len(messages)

    def call_roll(self, now: float) -> None:
        """Finds a closed connection whose end we missed, or could not place."""
        for route in [route for route, heard in self._heard.items() if now - heard > ROLL_SECONDS]:
            self._switchboard.send(route, self._ping())
        self.audience.forget((), self._machine.roster.now)
        if not self._machine.ended:
            self.audience.review_relays(self._machine.roster.now)
        self._machine.expect(self.audience.workers)

    def take_hang_ups(self, now: float, unsure: bool) -> int:
        """Returns the term of a rival that explains them, or 0. `unsure` says that one may have won unnoticed."""
        closed, orphaned = self._switchboard.ended(now, self._ping())
        if not closed:
            return 0
        gone = [worker for worker, route in self._routes.items() if route in closed]
        orphans = [worker for worker, route in self._routes.items() if route in orphaned]
        for worker in (*gone, *orphans):
            self._forget(worker)
        self._machine.roster.orphaned(orphans)
        term = self._tenure.explains(unsure, self._machine.roster.out_of_touch(gone)) if gone else 0
        if not term:
            self._machine.closed(gone)
        self.audience.forget(closed, self._machine.roster.now)
        self._machine.expect(self.audience.workers)
        return term

    def order(self, worker: str, message: m.ToWorker, now: float) -> None:
        """Reports that crossed an order ask for it again. In a crowd, that would double what we send."""
        if (route := self._routes.get(worker)) is not None:
            last, then = self._ordered.get(route, (None, now))
            if last is not message or now - then > _REPEAT * self._machine.charter.deadline:
                self._ordered[route] = message, now
                self._switchboard.send(route, message)

    def flush(self, now: float, at_once: bool) -> None:
        self.audience.flush(now, at_once)
        self._switchboard.flush(timings.hold(self._machine.charter.deadline, self._machine.roster.crowd), now)

    def _take_report(self, route: Route, report: m.Report, now: float, ping: m.Ping) -> None:
        worker = report.peer.id
        if report.serial <= self._serials.get(worker, 0):
            return  # It lay in a relay that the worker has left since.
        if self._routes.get(worker, route) != route:
            self._forget(worker)
        self._routes[worker], self._serials[worker], self._heard[route] = route, report.serial, now
        machine, deadline = self._machine, self._machine.charter.deadline
        if report.stamp and report.stamp.generation != machine.charter.generation:
            report = replace(report, stamp=None)
        machine.hear(report)
        unstamped = report.stamp is None or machine.roster.now - report.stamp.time > _STAMP * deadline
        if unstamped or report.deaf > _ECHO * deadline:
            self._switchboard.send(route, ping)

    def _forget(self, worker: str) -> None:
        """Its connection."""
        route = self._routes.pop(worker)
        del self._serials[worker]
        self._heard.pop(route, None)
        self._ordered.pop(route, None)

    def _take_watch(self, route: Route, watch: m.Watch) -> None:
        machine, steps = self._machine, self._candidacy.facts.steps
        if watch.steps != steps:
            refusal = m.Refusal(f"steps is {steps} in the live run and {watch.steps} here. Stop it first.")
            self._switchboard.send(route, refusal)
        elif watch.job != self._candidacy.job:
            refusal = m.Refusal("--deadline or --exchange is not that of the live run. Use the same.")
            self._switchboard.send(route, refusal)
        else:
            present = tuple(filter(None, (machine.paused or machine.laid_out, machine.ended)))
            self.audience.hear(route, watch, machine.roster.now, present)
            machine.expect(self.audience.workers)
            for incident in watch.incidents:
                machine.incident(incident)

    def _ping(self) -> m.Ping:
        return m.Ping(self._machine.roster.crowd, m.Stamp(self._machine.charter.generation, self._machine.roster.now))
