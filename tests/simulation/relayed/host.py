"""A stand-in for an agent's main loop. It runs the real coordinator client, connections, route selector and relay."""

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
from unbroken.agent.following.connections import AgentConnections
from unbroken.agent.following.coordinator_client import CoordinatorClient
from unbroken.agent.following.relay import Relay
from unbroken.agent.processes.fork_client import CandidateRole
from unbroken.checkpoint.records.logs import highest_term
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.settings import Credentials
from unbroken.comm.timings import Stopwatch
from unbroken.coordinator.election import Candidacy
from unbroken.errors import Refused
from unbroken.events import Event, Failed, Finished

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun

_POLL = DEADLINE / 100
_LAST_RELAYING = 0.3 * DEADLINE


class RelayThread(Process):
    """A stand-in for a relay's process. It freezes and dies with its host, can be starved alone, and never retires."""

    status = None

    def __init__(self, host: "RelayedHost") -> None:
        super().__init__(host.world, f"{host.name}-relay", host.name)
        self.sockets = Sockets(host.run, self, self._poll_once)
        self.relay = Relay(self.sockets.listen(self.name), self.name, self.sockets, DEADLINE)
        self.address, self._due = self.name, 0.0
        self._route: m.Route | None = None
        self._attendances: list[m.Attendance] = []
        self.sockets.notify()

    @property
    def in_use(self) -> bool:
        return self.relay.in_use

    def follow(self, route: m.Route | None) -> None:
        if route != self._route:
            self._route = route
            self.world.after(0, self, self.relay.dial, route)

    def call_roll(self, call: m.RollCall) -> None:
        self.world.after(0, self, lambda: self._attendances.append(self.relay.answer(call, self.world.now)))

    def take_attendances(self) -> list[m.Attendance]:
        attendances, self._attendances = self._attendances, []
        return attendances

    def tend(self, now: float, listed: bool) -> None:
        pass

    def _poll_once(self) -> None:
        now = self.world.now
        self.relay.forward(lambda: now)
        if not now < self._due <= now + self.relay.wait + 0.001:
            self._due = now + self.relay.wait + 0.001
            self.world.after(self._due - now + 1e-9, self, self._expire, self._due)

    def _expire(self, due: float) -> None:
        if due == self._due:
            self._poll_once()


class _Candidate:
    """A stand-in for the child process that stands for election, and becomes the coordinator if it wins."""

    def __init__(self, host: "RelayedHost", role: CandidateRole) -> None:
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
        leader = self._leader = host.leader_type(host, generation, candidacy, self._said.append)
        host.forgets_terms = False
        if not leader.lease.win(candidacy.revision):
            return leader.kill()
        run.world.paths["two coordinators at once"] += any(other.alive for other in run.leaders.values())
        run.world.paths["a relay was elected"] += host.connections.relaying
        run.leaders[leader.name] = leader
        return leader.start()


class _CoordinatorClient(CoordinatorClient):
    def __init__(self, host: "RelayedHost", candidacy: Candidacy) -> None:
        self._host, self._look_at, self._watch_at = host, 0.0, 0.0
        forker = SimpleNamespace(start=partial(_Candidate, host))
        super().__init__(host.connections, host._ballot, forker, candidacy, host.warn)

    def seek(self) -> None:
        """One round of the threads that use etcd."""
        while not self._notices.empty():
            self._post_notice(lambda call: call())
        backoff = self._backoff
        if self._lost.is_set() and self._now >= max(self._look_at, self._lost_at + backoff.first_poll):
            self._look_at = self._now + 0.04 * (1 + min(self.silence / 2, 5)) + backoff.poll_interval
            with suppress(EtcdAway):
                self._consider(leadership := self._look(), self._is_dead(leadership))
        elif self._needs_etcd.is_set() and not self._lost.is_set() and self._now >= self._watch_at:
            self._watch_at = self._now + _POLL + backoff.poll_interval
            with suppress(EtcdAway):
                self._watch_for_a_rival(lambda call: call())

    def _stand(self, revision: int) -> None:
        if self._host.may_stand:
            super()._stand(revision)

    def _start_etcd_poller(self) -> SimpleNamespace:
        return SimpleNamespace(bell=None)

    def _refuses(self, address: str) -> bool:
        return self._host._refuses(self._host.run.leaders[address])

    def _accepts(self, address: str) -> bool:
        return self._host._accepts(self._host.run.leaders[address])

    def _take(self, address: str, message: m.EventBatch) -> tuple[Event, ...]:
        before, history = self.seen, super()._take(address, message)
        self._host.run.checks.told(self._host, before, self.seen, history)
        return history


class RelayedHost(Host):
    _worker, leader_type = RelayedWorker, RelayedLeader

    def __init__(self, run: "RelayedRun", name: str, workers: int) -> None:
        super().__init__(run, name, workers)
        self.refusal, self.rejects = "", False
        self.thread: RelayThread | None = None
        self.ended = self.forgets_terms = False
        self.warn = partial(self.world.say, name)
        self._sockets = Sockets(run, self, self._poll_once)
        settings = SimpleNamespace(deadline=DEADLINE, workers=workers, fan_in=run.scenario.fan_in, advertise=name)
        self.connections = AgentConnections(
            name,
            self.world.random.random(),
            self._sockets,
            settings,
            self.warn,
            self._start_relay,
            lambda sockets: (sockets.listen(name), name),
        )
        self.watcher = self.connections.watcher
        candidacy = Candidacy(settings, Credentials("run", "token"), run.profile, 0, 0, None, 0.5)
        self._coordinator_client = _CoordinatorClient(self, candidacy)
        self.standing = self._coordinator_client.standing
        self._clock, self._heartbeat_due = Stopwatch(DEADLINE), 0.0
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
        self.world.after(0, self, self._coordinator_client._stand, revision)

    def _start_relay(self) -> RelayThread:
        self.world.note(self.name, "relay started")
        self.thread = RelayThread(self)
        return self.thread

    def _tick(self) -> None:
        self.world.after(_POLL, self, self._tick)
        for slot in () if self.ended else self._slots:
            self._tend(slot)
        self._poll_once()

    def _refuses(self, leader: RelayedLeader) -> bool:
        return super()._refuses(leader) or (leader.home is not self and (self.rejects or leader.home.rejects))

    def _accepts(self, leader: RelayedLeader) -> bool:
        return super()._accepts(leader) and not self._refuses(leader)

    def _hurry_heartbeat(self) -> None:
        self.connections.heartbeat_due = True
        self._poll_once()

    def _poll_once(self) -> None:
        try:
            self._loop_once()
        except Refused as error:
            self.refusal = str(error)
            self.world.note(self.name, "host refused")
            self.kill()

    def _loop_once(self) -> None:
        now, coordinator_client, connections = (
            self._clock.advance(self.world.now),
            self._coordinator_client,
            self.connections,
        )
        if self.ended:
            self.watcher.watchers = {}
        self._tick_watcher()
        if any(isinstance(event, Finished | Failed) for event in coordinator_client.tend(now, {})):
            self.ended, self._heartbeat_due, coordinator_client.may_stand = True, 0.0, False
        coordinator_client.seek()
        if coordinator_client.is_lost:
            self._try_the_store(now, coordinator_client.silence)
        if (route := connections.route) != self.followed:
            self.run.checks.moved(self, self.followed, route)
            self.followed = route
            for worker in self.workers:
                self.world.after(0, worker, worker.follow, route)
        if now >= self._heartbeat_due or connections.heartbeat_due:
            self._heartbeat_due = now + coordinator_client.heartbeat_seconds
            heartbeat = m.HostHeartbeat(
                self.name, len(self.workers), coordinator_client.seen, has_frozen_worker=self.has_frozen_worker()
            )
            connections.send(heartbeat, now, coordinator_client.is_lost)
        if next(self._life, True):
            self.world.note(self.name, "host exited")
            self.kill()

    def _live(self) -> Iterator[None]:
        """The agent's life up to its exit. It is advanced once in each round of the main loop."""
        coordinator_client = self._coordinator_client
        yield from self._until(lambda: self.ended or self.stopping_since is not None, float("inf"))
        self.connections.may_relay = False
        if not self.ended:
            yield from self._until(lambda: self.ended or not self.workers or coordinator_client.silence > 2 * DEADLINE)
            yield from self._until(lambda: False, 0.1)
        coordinator_client.may_stand = False
        for worker in self.workers:
            worker.kill()
        for leader in self.leaders:
            leader.retire()
        yield from self._until(lambda: not any(c.running for c in self.leaders), 2 * DEADLINE if self.ended else 60)
        yield from self._until(lambda: not self.connections.in_use, _LAST_RELAYING)

    def _until(self, done: Callable[[], bool], seconds: float = STOP_TIMEOUT) -> Iterator[None]:
        end = self._clock.now + seconds
        while not done() and self._clock.now <= end:
            yield
