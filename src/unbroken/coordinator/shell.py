"""A coordinator process: sockets, a clock, the store and the election, around the rules in machine.py."""

import math
import os
import secrets
import socket
import threading
import time
from contextlib import suppress
from functools import partial

import zmq
from msgspec.structs import replace

from unbroken import events
from unbroken.coordinator.audience import Audience
from unbroken.coordinator.clerk import Clerk
from unbroken.coordinator.effects import Emit, FindSave, Resign, Seal, Send
from unbroken.coordinator.election import Candidacy, Claim, Election
from unbroken.coordinator.machine import Charter, Coordinator
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.status import describe
from unbroken.coordinator.switchboard import Switchboard
from unbroken.coordinator.tenure import Tenure
from unbroken.errors import UnbrokenError
from unbroken.saves.logs import highest_term
from unbroken.saves.record import Status
from unbroken.saves.store import Store, open_store
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.etcd import Etcd
from unbroken.wire.inbox import Inbox
from unbroken.wire.lines import Route
from unbroken.wire.sockets import Keys, Network, Socket, encode

_TICKS = 100
"""In a deadline."""
_ECHO = 0.05
"""Share of the deadline. A worker that has heard nothing for so long gets an answer to its report."""
_LAPSE = 0.06
"""Share of the deadline. If etcd was emptied, a pause so short can cost us the office."""
_STATUS_SECONDS = 1.0
_REPEAT = 0.2
"""Share of the deadline. An order that went over a connection which is still open is not sent again sooner."""
_NAP_SECONDS = 0.002
"""For each unit of slack. Waking up costs more than a message does, so in a crowd we let a few gather."""
_BATCH = 256
_LINGER = 0.3
"""Seconds that we stay once our host is stopping, in case all hosts are and a save is needed."""


def stand(candidacy: Candidacy, host: socket.socket) -> None:
    """Coordinates if it wins the election. `host` hears the term of whoever replaces it, and may ask it to stop."""
    settings, membership, began = candidacy.settings, candidacy.membership, time.monotonic()
    keys = Keys(membership.token, membership.run)
    router, address = Network(keys, settings).listen(zmq.ROUTER)
    store = open_store(settings.directory)
    term = max(candidacy.term, _stored_term(store, settings.deadline / 10)) + 1
    generation = m.first_generation(term, secrets.randbits(32))
    election = Election(Etcd(settings.etcd, timeout=max(1.0, settings.deadline / 5)), membership.run, keys)
    tenure = Tenure(election, Claim(generation, address), settings.deadline)
    if tenure.win(candidacy.revision):
        host.send(encode(Claim(generation, address)))
        if timings.slack(candidacy.hosts) > 1:  # A crowd slows etcd and the store, and the deadline has run meanwhile.
            candidacy = replace(candidacy, vacancy=candidacy.vacancy + time.monotonic() - began)
        _Shell(candidacy, generation, router, address, store, tenure, host).run()
        tenure.give_up()


def _stored_term(store: Store, patience: float) -> int:
    """0 if the store is away. That is safe: a worker that has seen a later term makes us resign."""
    found = [0]

    def read() -> None:
        with suppress(UnbrokenError):
            found.append(highest_term(store))

    thread = threading.Thread(target=read, daemon=True)
    thread.start()
    thread.join(patience)
    return max(found)


def _charter(candidacy: Candidacy, generation: int) -> Charter:
    s = candidacy.settings
    return Charter(
        facts=candidacy.facts,
        wishes=s.wishes,
        cadence=s.cadence,
        deadline=s.deadline,
        memory=s.memory,
        generation=generation,
        process=events.Process(socket.gethostname(), os.getpid()),
        from_save=s.from_save if candidacy.started else None,
        settle=candidacy.settle,
        vacancy=candidacy.vacancy,
    )


class _Shell:
    def __init__(
        self,
        candidacy: Candidacy,
        generation: int,
        router: Socket,
        address: str,
        store: Store,
        tenure: Tenure,
        host: socket.socket,
    ) -> None:
        s = candidacy.settings
        self._candidacy, self._tenure, self._host = candidacy, tenure, host
        self._machine = Coordinator(_charter(candidacy, generation))
        self._inbox = Inbox()
        self._clerk = Clerk(store, self._machine, self._inbox.post, s.keep_saves)
        self._switchboard = Switchboard(router)
        self._relays = Relays(address, candidacy.relays, s.fan_in, s.deadline)
        self._audience = Audience(generation, s.deadline, self._switchboard.send, self._relays, candidacy.hosts)
        self._routes: dict[str, Route] = {}
        self._serials: dict[str, int] = {}
        self._ordered: dict[Route, tuple[m.ToWorker, float]] = {}
        self._heard: dict[Route, float] = {}
        self._leave_at: float | None = None
        self._outranked = False
        self._woke = time.monotonic()
        """Or won. For a deadline after either, a rival may have won too."""
        if candidacy.started:
            self._clerk.record(candidacy.started)

    def run(self) -> None:
        deadline, poller, lines = self._machine.charter.deadline, zmq.Poller(), self._switchboard.lines
        for source in (lines.router, lines.monitor, self._inbox.bell, self._host.fileno()):
            poller.register(source, zmq.POLLIN)
        self._tenure.keep(lambda term: self._inbox.post(partial(self._resign, term)))
        last, worked = time.monotonic(), time.thread_time()
        status_due = last + (0 if self._candidacy.started else _STATUS_SECONDS / 2)  # A successor knows nothing yet.
        while not self._outranked and not self._may_leave(last):
            ready = dict(poller.poll(1 if lines.calling else math.ceil(1000 * deadline / _TICKS)))
            now = time.monotonic()
            if now - last > deadline / 2 and (term := self._tenure.rival()):
                return self._resign(term)  # We were frozen, and the closed connections are not deaths.
            self._woke, last = now if now - last > _LAPSE * deadline else self._woke, now
            if now - self._woke > deadline:
                self._tenure.lapsed = False
            if self._tenure.contested:
                self._machine.muster.allow_for_a_rival()
            before, worked = worked, time.thread_time()
            self._machine.tick(now, time.time(), busy=worked - before)
            if self._host.fileno() in ready:
                poller.unregister(self._host.fileno())
                self._leave_at = now + (0 if self._machine.ended else _LINGER)
                self._machine.closing = self._candidacy.owns_etcd
            taken = self._take_input(ready, now)
            if now >= status_due:
                status_due, self._clerk.status = now + _STATUS_SECONDS, self._status()
                self._call_roll(now)
            self._take_hang_ups(now)
            self._carry_out(now)
            self._tenure.weak = self._machine.paused is not None or self._machine.roster.outnumbered()
            self._tenure.hosts = self._audience.size
            if taken < _BATCH and (slack := timings.slack(self._machine.roster.crowd)) > 1:
                time.sleep(_NAP_SECONDS * slack)
        if not self._outranked:
            # While other hosts' workers remain, one of those hosts takes over.
            self._clerk.status = self._status(stopped=self._machine.closing or not self._machine.roster.live)
            self._clerk.close(deadline)
        return None

    def _take_input(self, ready: dict[object, int], now: float) -> int:
        if self._inbox.bell in ready:
            self._inbox.run()
        if self._switchboard.lines.monitor in ready:
            self._switchboard.lines.note_hang_ups(now)
        messages, ping = list(self._switchboard.receive(_BATCH)), self._ping()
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
        return len(messages)

    def _take_report(self, route: Route, report: m.Report, now: float, ping: m.Ping) -> None:
        worker = report.peer.id
        if report.serial <= self._serials.get(worker, 0):
            return  # It lay in a relay that the worker has left since.
        if self._routes.get(worker, route) != route:
            self._forget(worker)
        self._routes[worker], self._serials[worker], self._heard[route] = route, report.serial, now
        self._machine.hear(report)
        if report.deaf > _ECHO * self._machine.charter.deadline:
            self._switchboard.send(route, ping)

    def _forget(self, worker: str) -> None:
        """Its connection."""
        route = self._routes.pop(worker)
        del self._serials[worker]
        self._heard.pop(route, None)
        self._ordered.pop(route, None)

    def _take_watch(self, route: bytes, watch: m.Watch) -> None:
        machine, steps = self._machine, self._candidacy.facts.steps
        if watch.steps != steps:
            refusal = m.Refusal(f"steps is {steps} in the live run and {watch.steps} here. Stop it first.")
            self._switchboard.send(route, refusal)
        elif watch.job != self._candidacy.job:
            refusal = m.Refusal("--deadline or --exchange is not that of the live run. Use the same.")
            self._switchboard.send(route, refusal)
        else:
            present = tuple(filter(None, (machine.paused or machine.laid_out, machine.ended)))
            self._audience.hear(route, watch, machine.roster.now, present)
            machine.expect(self._audience.workers)
            for incident in watch.incidents:
                machine.incident(incident)

    def _call_roll(self, now: float) -> None:
        """Finds a closed connection whose end we missed, or could not place."""
        for route in [route for route, heard in self._heard.items() if now - heard > _STATUS_SECONDS]:
            self._switchboard.send(route, self._ping())
        self._audience.forget((), self._machine.roster.now)
        self._audience.review_relays(self._machine.roster.now)
        self._machine.expect(self._audience.workers)

    def _take_hang_ups(self, now: float) -> None:
        closed, orphaned = self._switchboard.ended(now, self._ping())
        if not closed:
            return
        gone = [worker for worker, route in self._routes.items() if route in closed]
        for worker in (*gone, *[worker for worker, route in self._routes.items() if route in orphaned]):
            self._forget(worker)
        # A rival that stood while we were frozen may win only after we wake, and take our workers then.
        unsure = now - self._woke < self._machine.charter.deadline
        if gone and (term := self._tenure.explains(unsure, self._machine.roster.out_of_touch(gone))):
            self._resign(term)
        else:
            self._machine.closed(gone)
        self._audience.forget(closed, self._machine.roster.now)
        self._machine.expect(self._audience.workers)

    def _carry_out(self, now: float) -> None:
        effects = self._machine.effects()
        if any(isinstance(effect, Emit) and not isinstance(effect.event, events.Stepped) for effect in effects):
            self._clerk.status = self._status()  # Whoever hears of a pause may ask for the status at once.
        for effect in effects:
            match effect:
                case Send():
                    for worker in effect.workers:
                        self._order(worker, effect.message, now)
                case Emit():
                    self._clerk.record(effect.event)
                    self._audience.publish(effect.event)
                    if self._machine.ended:  # Before the workers are dismissed, or their hosts would restart them.
                        self._audience.flush(now, at_once=True)
                case FindSave() | Seal():
                    self._clerk.take_on(effect)
                case Resign():
                    self._resign(effect.term, effect.unfit)
                    break
        self._audience.flush(now, at_once=self._outranked or self._leave_at is not None)
        self._switchboard.flush(timings.hold(self._machine.charter.deadline, self._machine.roster.crowd))

    def _order(self, worker: str, message: m.ToWorker, now: float) -> None:
        """Reports that crossed an order ask for it again. In a crowd, that would double what we send."""
        if (route := self._routes.get(worker)) is not None:
            last, then = self._ordered.get(route, (None, now))
            if last is not message or now - then > _REPEAT * self._machine.charter.deadline:
                self._ordered[route] = message, now
                self._switchboard.send(route, message)

    def _ping(self) -> m.Ping:
        return m.Ping(self._machine.roster.crowd)

    def _resign(self, term: int, unfit: bool = False) -> None:
        self._outranked = True
        self._host.send(encode(Claim(m.first_generation(term, 0), address="", weak=unfit)))

    def _may_leave(self, now: float) -> bool:
        if self._leave_at is None:
            return False
        if self._machine.ended:
            return self._audience.up_to_date or now > self._leave_at + self._machine.charter.deadline / 2
        return now > self._leave_at and not self._machine.roster.leaving and not self._machine.owes_save()

    def _status(self, stopped: bool = False) -> Status:
        return describe(self._machine, time.time(), self._relays.ways, self._candidacy.settings.etcd, stopped)
