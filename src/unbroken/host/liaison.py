"""A host's tie to the coordinator: it finds one, listens to it, and puts up a new one when there is none."""

import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
import zmq

from unbroken.coordinator.election import Candidacy, Claim, Election, Office
from unbroken.errors import Refused
from unbroken.events import Event
from unbroken.host.admission import refuses_connections
from unbroken.host.forker import Candidate, Child, Forker
from unbroken.host.manners import Manners, manners
from unbroken.host.uplink import Uplink
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.etcd import EtcdAway
from unbroken.wire.inbox import Inbox

# As shares of the deadline.
_LAST_DOUBT = 0.7
"""Silence after which a weak claim is left alone. It will be challenged, which needs the entry to stay as it is."""
_OWN_FROZEN = 0.6
"""Silence after which we replace a coordinator that runs on this very host."""
_CALM = 12
"""When we have challenged no living coordinator for so long, the back-off starts anew."""

_WARM_SECONDS = 20
"""Between a crowd's idle looks at etcd. On some networks, a path that has been idle for 30 s takes seconds to open."""
_STAND_SECONDS = 0.5
"""Between two candidates of one host, which gives the first time to win."""


class Liaison:
    def __init__(
        self, uplink: Uplink, election: Election, forker: Forker, candidacy: Candidacy, warn: Callable[[str], None]
    ) -> None:
        self.uplink = uplink
        self.seen = m.Turn(0, 0)
        self.candidates: list[Child] = []
        """Ours that still run. All but the last have been replaced, and will notice when they wake."""
        self.may_stand = True
        self._election, self._forker, self._warn = election, forker, warn
        self._candidacy = candidacy
        self._deadline = candidacy.settings.deadline
        self._open_to = ""
        """The address that last answered us, until its connection closes."""
        self._now = self._heard = self._lost_at = 0.0
        self._stand_at = self._challenge_at = 0.0
        """The soonest that we may stand again: at all, and against a coordinator that lives but is weak."""
        self._back_off = 0.0
        self._doubted_revision, self._doubted_since = 0, 0.0
        self._lost = threading.Event()
        self._lost.set()
        self._inbox = self._start_seeker()

    @property
    def silence(self) -> float:
        return self._now - self._heard

    @property
    def _patience(self) -> float:
        return timings.doubt_seconds(self._deadline, self._candidacy.hosts)

    @property
    def _manners(self) -> Manners:
        luck = 0 if self.uplink.relaying or self.uplink.coordinating else self.uplink.luck
        return manners(self._candidacy.hosts, luck, self._candidacy.settings.workers > 0, self._deadline)

    @property
    def _has_turn(self) -> bool:
        return self._now - self._lost_at >= self._manners.turn

    def tend(self, now: float, ready: dict[object, int]) -> list[Event]:
        """Returns the run's new events."""
        self._now = now
        self._tend_candidates()
        if self._inbox.bell in ready:
            self._inbox.run()
        uplink = self.uplink
        events = [event for address, message in uplink.receive(now) for event in self._take(address, message)]
        if dropped := uplink.dropped():
            self._open_to = ""
        if uplink.is_lost(now, dropped or self.silence > self._patience) and not self._lost.is_set():
            self._lost_at = now
            self._lost.set()
        return events

    def under_way(self) -> None:
        self._candidacy = msgspec.structs.replace(self._candidacy, started=None)

    def _take(self, address: str, message: m.Bulletin | m.Refusal) -> tuple[Event, ...]:
        """The events that are new to us. A bulletin that does not follow on from what we have seen is left out."""
        if isinstance(message, m.Refusal):
            raise Refused(message.message)
        if not self.uplink.answered(address, message, self._now):
            return ()
        self._heard, self._open_to = self._now, address
        self._count(message.hosts)
        self._lost.clear()
        if message.after != self.seen and not message.catching_up:
            return ()
        same = message.after.generation == self.seen.generation
        known = max(self.seen.number - message.after.number, 0) if same else 0
        self.seen = m.Turn(message.after.generation, message.after.number + max(len(message.events), known))
        return message.events[known:]

    def _tend_candidates(self) -> None:
        """A candidate sends its claim when it wins, and one with no address when it resigns."""
        for child in list(self.candidates):
            while data := child.listen():
                claim = msgspec.msgpack.decode(data, type=Claim)
                self._note(claim)
                if claim.address and self._follows_a_later(claim):
                    child.kill()
                elif claim.address:
                    self.uplink.own = claim.address
                    self._connect(claim.address)
                elif claim.weak:
                    self._warn("This host cannot write to the store, so it leaves the coordinator's office to another.")
                    self._stand_at = self._now + 2 * self._patience
            if child.poll() is not None:
                self.candidates.remove(child)

    def _follows_a_later(self, claim: Claim) -> bool:
        """Two may win if etcd is emptied. If we went to the loser, only etcd could show us the way back."""
        way = self.uplink.way
        return way is not None and way.generation > claim.generation and not self._lost.is_set()

    def _start_seeker(self) -> Inbox:
        inbox = Inbox()
        self.uplink.poller.register(inbox.bell, zmq.POLLIN)
        threading.Thread(target=self._look_while_lost, args=(inbox,), name="seeker", daemon=True).start()
        return inbox

    def _look_while_lost(self, inbox: Inbox) -> None:
        away_since, warned = None, False
        while True:
            self._wait_until_lost()
            if self._now - self._lost_at < self._manners.first_look:
                time.sleep(0.02)
                continue
            try:
                began, office = time.monotonic(), self._election.look()
                slowness = time.monotonic() - began
                inbox.post(partial(self._consider, office, self._is_dead(office)))
                # A host that is starting may be one of a crowd that nobody has counted yet.
                time.sleep(0 if self.uplink.way else min(4 * slowness, 1))
                away_since, warned = None, False
            except EtcdAway as error:
                away_since = away_since or time.monotonic()
                if not warned and time.monotonic() - away_since > self._deadline:
                    warned = True
                    self._warn(f"This host has no coordinator, and cannot elect one. {error}")
            time.sleep(random.uniform(0.02, 0.06) * (1 + min(self.silence / 2, 5)) + self._manners.between_looks)

    def _wait_until_lost(self) -> None:
        while not self._lost.wait(random.uniform(0.5, 1) * _WARM_SECONDS):
            if timings.slack(self._candidacy.hosts) > 1:
                with suppress(EtcdAway):
                    self._election.look()

    def _is_dead(self, office: Office) -> bool:
        return self._has_turn and (self._has_died(office) or self._stays_in_doubt(office))

    def _has_died(self, office: Office) -> bool:
        """A death would have closed our connection, and asking a machine that is cut off takes a timeout."""
        claim = office.claim
        return claim is not None and claim.address != self._open_to and self._refuses(claim.address)

    def _refuses(self, address: str) -> bool:
        """A method, so that the simulation can answer it without a network."""
        return refuses_connections(address)

    def _stays_in_doubt(self, office: Office) -> bool:
        """Marks a silent coordinator's claim as doubted. True once it has had the time to clear that, and has not."""
        claim = office.claim
        if claim is None or claim.address != self.uplink.coordinator or self.silence < self._patience:
            return False
        if claim.weak and not claim.doubted and self.silence > _LAST_DOUBT * self._deadline:
            return False
        if not claim.doubted:
            self._election.doubt(claim, office.revision)
        # An etcd that was emptied counts its revisions anew, so the doubt that we saw may be an old one.
        if not claim.doubted or office.revision != self._doubted_revision or self._doubted_since < self._heard:
            self._doubted_revision = office.revision if claim.doubted else 0
            self._doubted_since = self._now
        return self._now - self._doubted_since > self._patience

    def _consider(self, office: Office, dead: bool) -> None:
        """Follows the coordinator that etcd names, or stands against it."""
        if not self._lost.is_set():
            return None
        claim = office.claim
        if claim is not None:
            self._note(claim)
            if not self.uplink.way:
                self._count(claim.hosts)
            if not dead and claim.address != self.uplink.coordinator:
                return self._connect(claim.address)
        frozen = self.uplink.coordinating and self.silence > _OWN_FROZEN * self._deadline
        if claim is None or dead or frozen:
            self._stand(office.revision)
        elif claim.weak and self.silence > self._deadline and self._now >= self._challenge_at:
            # Two hosts that cannot reach each other must not take the office from each other all the time.
            calm = self._now - self._challenge_at > _CALM * self._deadline
            self._back_off = min(max(0.0 if calm else 2 * self._back_off, self._deadline), 4 * self._deadline)
            self._challenge_at = self._now + self._back_off
            self._stand(office.revision)
        return None

    def _stand(self, revision: int) -> None:
        if not (self.may_stand and self._has_turn) or self._now < self._stand_at:
            return
        self._stand_at = self._now + _STAND_SECONDS
        candidacy = msgspec.structs.replace(
            self._candidacy, revision=revision, vacancy=self.silence, relays=self.uplink.relays, made=time.monotonic()
        )
        self.candidates.append(self._forker.start(Candidate(candidacy)))

    def _note(self, claim: Claim) -> None:
        term = max(self._candidacy.term, m.term_of(claim.generation))
        self._candidacy = msgspec.structs.replace(self._candidacy, term=term)

    def _count(self, hosts: int) -> None:
        if hosts != self._candidacy.hosts:
            self._candidacy = msgspec.structs.replace(self._candidacy, hosts=hosts)

    def _connect(self, address: str) -> None:
        if address != self.uplink.coordinator:
            self.uplink.connect(address)
            self._open_to, self._heard, self._lost_at = "", self._now, self._now
