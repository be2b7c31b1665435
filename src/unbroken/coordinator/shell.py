"""A coordinator process: sockets, a clock, the store and the election, around the rules in machine.py."""

import math
import os
import secrets
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

import zmq
from msgspec.structs import replace

from unbroken import events
from unbroken.coordinator.clerk import Clerk
from unbroken.coordinator.effects import Effect, Emit, FindSave, Resign, Seal, Send, Tidy
from unbroken.coordinator.election import Candidacy, Claim, Election, directory_tag
from unbroken.coordinator.machine import Charter, Coordinator
from unbroken.coordinator.reception import ROLL_SECONDS, Reception
from unbroken.coordinator.status import describe
from unbroken.coordinator.tenure import Tenure
from unbroken.errors import UnbrokenError
from unbroken.saves.logs import highest_term
from unbroken.saves.record import Status, open_enrolled, read_status
from unbroken.saves.store import Store
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.etcd import Etcd
from unbroken.wire.inbox import Inbox
from unbroken.wire.lines import Lines
from unbroken.wire.sockets import Keys, Network, Socket, encode

T = TypeVar("T")

_TICK_MS = 100
"""The most between two ticks. A call timeout can be far shorter than the deadline."""
_TICKS = 100
"""In a deadline."""
_LAPSE = 0.06
"""Share of the deadline. If etcd was emptied, a pause so short can cost us the office."""
_STANDING = 0.04
"""Share of the deadline between two looks at how many workers we still have."""
_NAP_SECONDS = 0.002
"""For each unit of slack. Waking up costs more than a message does, so in a crowd we let a few gather."""
_BATCH = 256
_LINGER = 0.3
"""Seconds that we stay once our host is stopping, in case all hosts are and a save is needed."""


def stand(candidacy: Candidacy, host: socket.socket) -> None:
    """Coordinates if it wins the election. `host` hears the term of whoever replaces it, and may ask it to stop."""
    settings, membership = candidacy.settings, candidacy.membership
    keys = Keys(membership.token, membership.run)
    router, address = Network(keys, settings).listen(zmq.ROUTER)
    store = open_enrolled(settings.directory)
    # 0 is safe: a worker that has seen a later term makes us resign.
    term = max(candidacy.term, _or_else(0, partial(highest_term, store), settings.deadline / 10)) + 1
    generation = m.first_generation(term, secrets.randbits(32))
    election = Election(Etcd(settings.etcd, timeout=max(1.0, settings.deadline / 5)), membership.run, keys)
    claim = Claim(generation, address, directory=directory_tag(settings.directory))
    tenure = Tenure(election, claim, settings.deadline)
    if tenure.win(candidacy.revision):
        host.send(encode(Claim(generation, address)))
        if timings.slack(candidacy.hosts) > 1:  # A crowd slows etcd and the store, and the deadline has run meanwhile.
            candidacy = replace(candidacy, vacancy=candidacy.vacancy + time.monotonic() - candidacy.made)
        _Shell(candidacy, generation, router, address, store, tenure, host).run()
        tenure.give_up()


def _or_else(default: T, ask: Callable[[], T], patience: float) -> T:
    """The store's answer, unless it is away."""
    found = [default]

    def read() -> None:
        with suppress(UnbrokenError):
            found.append(ask())

    thread = threading.Thread(target=read, daemon=True)
    thread.start()
    thread.join(patience)
    return found[-1]


class _Busy:
    """The time that this thread runs, or waits for a core. Neither is a pause, so both count against a deadline."""

    def __init__(self) -> None:
        self._counts = -1
        with suppress(OSError):
            self._counts = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._total = 0.0
        self.since_last()

    def since_last(self) -> float:
        before, self._total = self._total, time.thread_time()
        with suppress(OSError, IndexError):
            self._total += int(os.pread(self._counts, 64, 0).split()[1]) / 1e9
        return self._total - before


def _charter(candidacy: Candidacy, generation: int, store: Store) -> Charter:
    s = candidacy.settings
    last = _or_else(None, partial(read_status, store), s.deadline / 10) if candidacy.started else None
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
        speeds=last.speeds if last and last.live else {},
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
        self._machine = Coordinator(_charter(candidacy, generation, store))
        self._inbox = Inbox()
        self._clerk = Clerk(store, self._machine, self._inbox.post, s.keep_saves)
        self._lines = Lines(router)
        self._reception = Reception(candidacy, self._machine, tenure, self._lines, address)
        self._audience = self._reception.audience
        self._leave_at: float | None = None
        self._outranked = False
        self._woke = time.monotonic()
        """Or won. For a deadline after either, a rival may have won too."""
        if candidacy.started:
            self._clerk.record(candidacy.started)

    def run(self) -> None:
        deadline, poller, lines = self._machine.charter.deadline, zmq.Poller(), self._lines
        for source in (lines.router, lines.monitor, self._inbox.bell, self._host.fileno()):
            poller.register(source, zmq.POLLIN)
        self._tenure.keep(lambda term: self._inbox.post(partial(self._resign, term)))
        last, busy, standing_due = time.monotonic(), _Busy(), 0.0
        status_due = last + (0 if self._candidacy.started else ROLL_SECONDS / 2)  # A successor knows nothing yet.
        while not self._outranked and not self._may_leave(last):
            ready = dict(poller.poll(1 if lines.calling else min(math.ceil(1000 * deadline / _TICKS), _TICK_MS)))
            if time.monotonic() - last > deadline / 2 and (term := self._tenure.rival()):
                return self._resign(term)  # We were frozen, and the closed connections are not deaths.
            now = time.monotonic()  # Only now, or a slow etcd would look like another freeze.
            self._woke, last = now if now - last > _LAPSE * deadline else self._woke, now
            if now - self._woke > deadline:
                self._tenure.lapsed = False
            if self._tenure.contested:
                self._machine.absentees.allow_for_a_rival()
            self._machine.tick(now, time.time(), busy.since_last())
            if self._host.fileno() in ready:
                poller.unregister(self._host.fileno())
                self._leave_at = now + (0 if self._machine.ended else _LINGER)
                self._machine.closing = self._candidacy.owns_etcd
            taken = self._take_input(ready, now)
            if now >= status_due:
                status_due, self._clerk.status = now + ROLL_SECONDS, self._status()
                self._reception.call_roll(now)
            # A rival that stood while we were frozen may win only after we wake, and take our workers then.
            if term := self._reception.take_hang_ups(now, unsure=now - self._woke < deadline):
                self._resign(term)
            self._carry_out(now)
            if now >= standing_due:
                standing_due = now + _STANDING * deadline
                self._tenure.weak, self._tenure.yielding = self._machine.weak, self._machine.roster.losing_touch()
                self._tenure.hosts = self._audience.size
            if taken < _BATCH and (slack := timings.slack(self._machine.roster.crowd)) > 1:
                time.sleep(_NAP_SECONDS * slack)
        if not self._outranked:
            # While other hosts' workers remain, one of those hosts takes over.
            last_one = self._machine.closing or not self._machine.roster.live
            self._clerk.status = self._status(stopped=last_one)
            # That has to wait until we have gone. Its workers know the steps that we have yet to write.
            self._clerk.close(deadline if last_one or self._machine.ended else _LINGER)
        return None

    def _take_input(self, ready: dict[object, int], now: float) -> int:
        if self._inbox.bell in ready:
            self._inbox.run()
        if self._lines.monitor in ready:
            self._lines.note_hang_ups(now)
        return self._reception.take_messages(now, _BATCH)

    def _carry_out(self, now: float) -> None:
        effects = [self._with_remedy(effect) for effect in self._machine.effects()]
        if any(isinstance(effect, Emit) and not isinstance(effect.event, events.Stepped) for effect in effects):
            self._clerk.status = self._status()  # Whoever hears of a pause may ask for the status at once.
        for effect in effects:
            match effect:
                case Send():
                    for worker in effect.workers:
                        self._reception.order(worker, effect.message, now)
                case Emit():
                    self._clerk.record(effect.event)
                    self._audience.publish(effect.event)
                    if self._machine.ended:  # Before the workers are dismissed, or their hosts would restart them.
                        self._audience.flush(now, at_once=True)
                case FindSave() | Seal():
                    self._clerk.take_on(effect)
                case Tidy():
                    self._clerk.tidy(effect)
                case Resign() if self._tenure.replaceable or not effect.unfit:
                    self._resign(effect.term, effect.unfit)
                    break
        self._reception.flush(now, at_once=self._outranked or self._leave_at is not None)

    def _with_remedy(self, effect: Effect) -> Effect:
        """Before anyone hears that steps are in doubt, the store is marked, and says which checkpoint is safe."""
        if not (isinstance(effect, Emit) and isinstance(event := effect.event, events.Failed) and event.in_doubt):
            return effect
        vague = replace(event, message=f"{event.message} Then resume with a --from-save before {event.in_doubt[0]}.")
        failure = _or_else(vague, partial(self._clerk.mark_in_doubt, event), self._machine.charter.deadline / 2)
        self._machine.out.ended = failure
        return Emit(failure)

    def _resign(self, term: int, unfit: bool = False) -> None:
        self._outranked = True
        self._host.send(encode(Claim(m.first_generation(term, 0), address="", weak=unfit)))

    def _may_leave(self, now: float) -> bool:
        if self._leave_at is None:
            return False
        if self._machine.ended:
            return self._audience.has_been_told(now - self._leave_at)
        return now > self._leave_at and not self._machine.roster.leaving and not self._machine.owes_save()

    def _status(self, stopped: bool = False) -> Status:
        return describe(self._machine, time.time(), self._reception.relays.ways, self._candidacy.settings.etcd, stopped)
