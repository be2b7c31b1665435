"""host/supervisor.py and the threads of a host, around the real `Liaison`, `Uplink`, `Ways`, `Relay` and `Bundler`."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from typing import TYPE_CHECKING

from tests.simulation.coordinator import STOP_TIMEOUT
from tests.simulation.host import Host
from tests.simulation.relayed.coordinator import RelayedLeader
from tests.simulation.relayed.sockets import Sockets
from tests.simulation.relayed.worker import RelayedWorker
from tests.simulation.store import Client
from tests.simulation.world import DEADLINE, Process
from unbroken.coordinator.election import Candidacy
from unbroken.events import Event, Failed, Finished
from unbroken.host.forker import Candidate
from unbroken.host.liaison import Liaison
from unbroken.host.relay import Relay
from unbroken.host.uplink import Uplink
from unbroken.saves.contract import StoreError
from unbroken.saves.logs import highest_term
from unbroken.wire import messages as m
from unbroken.wire.clock import Stopwatch
from unbroken.wire.etcd import EtcdAway

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun

_POLL, _BEAT = DEADLINE / 100, DEADLINE / 10
_LAST_RELAYING = 0.3 * DEADLINE


class RelayThread(Process):
    """`RelayProcess` and its process. It stops with its host, and can also be starved by itself. It never retires."""

    status = None

    def __init__(self, host: "RelayedHost") -> None:
        super().__init__(host.world, f"{host.name}-relay", host.name)
        self.sockets = Sockets(host.run, self, self._turn)
        self.relay = Relay(self.sockets.listen(self.name), self.name, self.sockets, DEADLINE)
        self.address, self._due = self.name, 0.0
        self._way: m.Way | None = None
        self.sockets.stir()

    @property
    def in_use(self) -> bool:
        return self.relay.in_use

    def follow(self, way: m.Way | None) -> None:
        if way != self._way:
            self._way = way
            self.world.after(0, self, self.relay.dial, way)

    def tend(self, now: float, listed: bool) -> None:
        pass

    def _turn(self) -> None:
        now = self.world.now
        self.relay.turn(lambda: now)
        if not now < self._due <= now + self.relay.wait + 0.001:
            self._due = now + self.relay.wait + 0.001
            self.world.after(self._due - now + 1e-9, self, self._expire, self._due)

    def _expire(self, due: float) -> None:
        if due == self._due:
            self._turn()


class _Candidate:
    """`Child`, and `stand` of coordinator/shell.py."""

    def __init__(self, host: "RelayedHost", role: Candidate) -> None:
        self._said: list[bytes] = []
        self._leader: RelayedLeader | None = None
        host.world.after(host.world.about(0.05), host, self._stand, host, role.candidacy)

    def listen(self) -> bytes:
        return self._said.pop(0) if self._said else b""

    def kill(self) -> None:
        self._leader.world.note(self._leader.name, "ended by its host for a later one")
        self._leader.kill()

    def poll(self) -> int | None:
        return 0 if self._leader and not self._leader.alive else None

    def _stand(self, host: "RelayedHost", candidacy: Candidacy) -> None:
        run, term = host.run, candidacy.term
        with suppress(StoreError):
            term = term if host.forgets_terms else max(term, highest_term(Client(run.storage, host)))
        generation = m.first_generation(max(term + 1 - host.forgets_terms, 1), host.world.random.getrandbits(32))
        leader = self._leader = RelayedLeader(host, generation, candidacy, self._said.append)
        host.forgets_terms = False
        if not leader.tenure.win(candidacy.revision):
            return leader.kill()
        run.world.paths["two coordinators at once"] += any(other.alive for other in run.leaders.values())
        run.world.paths["a relay was elected"] += host.uplink.relaying
        run.leaders[leader.name] = leader
        return leader.start()


class _Liaison(Liaison):
    def __init__(self, host: "RelayedHost", candidacy: Candidacy) -> None:
        self._host, self._look_at = host, 0.0
        forker = SimpleNamespace(start=partial(_Candidate, host))
        super().__init__(host.uplink, host._ballot, forker, candidacy, host.warn)

    def seek(self) -> None:
        """A round of the seeker's thread."""
        manners = self._manners
        if self._lost.is_set() and self._now >= max(self._look_at, self._lost_at + manners.first_look):
            self._look_at = self._now + 0.04 * (1 + min(self.silence / 2, 5)) + manners.between_looks
            with suppress(EtcdAway):
                self._consider(office := self._election.look(), self._is_dead(office))

    def _start_seeker(self) -> SimpleNamespace:
        return SimpleNamespace(bell=None)

    def _refuses(self, address: str) -> bool:
        return self._host._refuses(self._host.run.leaders[address])

    def _take(self, address: str, message: m.Bulletin) -> tuple[Event, ...]:
        before, news = self.seen, super()._take(address, message)
        self._host.run.checks.told(self._host, before, self.seen, news)
        return news


class RelayedHost(Host):
    _worker = RelayedWorker

    def __init__(self, run: "RelayedRun", name: str, workers: int) -> None:
        super().__init__(run, name, workers)
        self.thread: RelayThread | None = None
        self.ended = self.forgets_terms = False
        self.warn = partial(self.world.say, name)
        self._sockets = Sockets(run, self, self._turn)
        settings = SimpleNamespace(deadline=DEADLINE, workers=workers, fan_in=run.scenario.fan_in)
        self.uplink = Uplink(name, self.world.random.random(), self._sockets, settings, self.warn, self._start_relay)
        self._liaison = _Liaison(self, Candidacy(settings, None, run.facts, "", 0, 0, None, 0.5))
        self._clock, self._beat = Stopwatch(DEADLINE), 0.0
        self._life = self._live()

    def freeze(self) -> None:
        super().freeze()
        if self.thread:
            self.thread.freeze()

    def thaw(self) -> None:
        super().thaw()
        if self.thread:
            self.thread.thaw()

    def kill(self, quietly: bool = False) -> None:
        if self.alive:
            self._sockets.close(quietly)
            if self.thread:
                self.thread.sockets.close(quietly)
                self.thread.kill()
            super().kill(quietly)

    def stand(self, revision: int) -> None:
        self.world.after(0, self, self._liaison._stand, revision)

    def _start_relay(self) -> RelayThread:
        self.world.note(self.name, "relay started")
        self.thread = RelayThread(self)
        return self.thread

    def _tick(self) -> None:
        self.world.after(_POLL, self, self._tick)
        for slot in () if self.ended else self._slots:
            self._tend(slot)
        self._turn()

    def _turn(self) -> None:
        now, liaison, uplink = self._clock.advance(self.world.now), self._liaison, self.uplink
        if any(isinstance(event, Finished | Failed) for event in liaison.tend(now, {})):
            self.ended, self._beat, liaison.may_stand = True, 0.0, False
        liaison.seek()
        if (way := uplink.way) != self.followed:
            self.run.checks.moved(self, self.followed, way)
            self.followed = way
            for worker in self.workers:
                self.world.after(0, worker, worker.follow, way)
        if now >= self._beat or uplink.impatient:
            self._beat = now + _BEAT
            uplink.send(m.Watch(self.name, "", self.run.facts.steps, len(self.workers), liaison.seen), now)
        if next(self._life, True):
            self.world.note(self.name, "host exited")
            self.kill()

    def _live(self) -> Iterator[None]:
        liaison = self._liaison
        yield from self._until(lambda: self.ended or self.stopping_since is not None, float("inf"))
        self.uplink.may_relay = False
        if not self.ended:
            yield from self._until(lambda: self.ended or not self.workers or liaison.silence > 2 * DEADLINE)
            yield from self._until(lambda: False, 0.1)
        liaison.may_stand = False
        for worker in self.workers:
            worker.kill()
        for leader in self.leaders:
            leader.retire()
        yield from self._until(lambda: not any(c.running for c in self.leaders), 2 * DEADLINE if self.ended else 60)
        yield from self._until(lambda: not self.uplink.in_use, _LAST_RELAYING)

    def _until(self, done: Callable[[], bool], seconds: float = STOP_TIMEOUT) -> Iterator[None]:
        end = self._clock.now + seconds
        while not done() and self._clock.now <= end:
            yield
