"""The coordinator process: the event loop that connects `Coordinator` to sockets, a clock, the store and etcd."""

import gc
import math
import os
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

import zmq
from msgspec.structs import replace

from unbroken import events
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.records.logs import highest_term
from unbroken.checkpoint.records.orders import Order, OrderBox, order_key
from unbroken.checkpoint.records.run import Status, open_registered, read_status
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.borrowed import BorrowedStore
from unbroken.checkpoint.store.timeouts import RepeatingStore, request_seconds
from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.etcd import Etcd
from unbroken.comm.listener import Listener, open_listener
from unbroken.comm.optional_work import Work, begin, in_background
from unbroken.comm.sockets import Keys, Network, encode, has_message
from unbroken.comm.system import REAL_SYSTEM, Inbox
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.crowd import Crowd
from unbroken.coordinator.dispatcher import CHECK_SECONDS, Dispatcher
from unbroken.coordinator.effects import (
    BorrowStore,
    CleanUp,
    CommitCheckpoint,
    Emit,
    FindCheckpoint,
    FindRival,
    MakeRoom,
    MarkInDoubt,
    Record,
    RecordEvidence,
    Resign,
    Send,
)
from unbroken.coordinator.election import Candidacy, Claim, Elected, Election, Resigned
from unbroken.coordinator.forecast import Forecast
from unbroken.coordinator.lease import Lease
from unbroken.coordinator.orders import Orders
from unbroken.coordinator.proofs import ProofReader
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.status import describe
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Refused, UnbrokenError

T = TypeVar("T")

_TICKS_PER_DEADLINE, _MAX_TICK_MS = 100, 100
"""The time between two ticks is capped, because a call timeout can be far shorter than the deadline."""
_FREEZE = 0.06
"""A multiple of --deadline. If etcd has lost its data, a freeze this short is enough for a rival to be elected."""
_NAP_SECONDS, _MID_STEP_NAP_SECONDS = 0.001, 0.008
"""Per unit of timeout scale. Waking up costs more than a message does, so a large run lets a few messages gather."""
_OBJECTS_PER_COLLECTION = 50_000
"""Reports hold no cycles, and with the default the garbage collector would scan each of them several times."""
_LINGER_SECONDS = 0.3
"""How long the coordinator stays after its host begins to stop, in case all hosts do and a checkpoint is needed."""
_CROWD_SECONDS = 0.25  # Between two counts of the starting hosts, until the first layout.
_LAST_LENDERS = 3  # So many hosts may be asked in turn to record the end of a run that borrows its store.


def stand(candidacy: Candidacy, agent: socket.socket) -> None:
    """Stands for election, and coordinates the run if it wins.

    `agent` is a socket to this host's agent. The agent is told the term of a successor, and can stop this process.
    """
    settings, credentials = candidacy.settings, candidacy.credentials
    keys = Keys(credentials.token, credentials.run, credentials.launch)
    try:
        listener, address = open_listener(Network(keys, settings))
    except Refused:
        agent.send(encode(Resigned(generation=0, lacks_port=True)))
        raise
    store = open_registered(settings.directory, credentials.run)
    patience = settings.deadline / 10
    is_closed = begin("ask", lambda _: _is_closed(Ledger(store), credentials.launch))
    stored_term = _ask(None, partial(highest_term, store), patience)
    # Falling back to 0 is safe: a worker that has seen a later term makes this coordinator resign.
    term = max(candidacy.term, stored_term or 0) + 1
    generation = m.first_generation(term, secrets.randbits(32))
    if m.timeline_of(generation) > candidacy.timeline:  # The run has gone back. This tells the agent so.
        agent.send(encode(Resigned(generation)))
        return
    if _outcome(False, is_closed, 0.0 if stored_term is None else patience):
        return  # This host has missed a stop, and is about to find that out too.
    etcd = Etcd(settings.etcd, timeout=max(1.0, settings.deadline / 5), token=credentials.token)
    etcd.logins = candidacy.etcd_logins
    election = Election(etcd, credentials.run, keys)
    if candidacy.started and not candidacy.owns_etcd:
        candidacy = _for_the_crowd(candidacy, Crowd(etcd, credentials.token, settings.directory))
    claim = candidacy.claim(generation, address)
    lease = Lease(election, claim, settings.deadline)
    if lease.win(candidacy.revision):
        agent.send(encode(Elected(generation, address)))
        if timings.timeout_scale(candidacy.hosts) > 1:  # A large run slows etcd and the store, and that time counts.
            candidacy = replace(candidacy, vacancy=candidacy.vacancy + time.monotonic() - candidacy.made)
        gc.set_threshold(_OBJECTS_PER_COLLECTION)
        _Server(candidacy, claim, listener, store, lease, agent).run()
        lease.give_up()


def _for_the_crowd(candidacy: Candidacy, crowd: Crowd) -> Candidacy:
    """The hosts that wait for a coordinator come as soon as they see its claim, so that must have them take turns."""
    settings, hosts = candidacy.settings, max(crowd.size() or 0, candidacy.hosts)
    relays = Relays("", candidacy.routes, settings.fan_in, settings.deadline)
    relays.review({}, 0.0, hosts)
    return replace(candidacy, hosts=hosts, routes=relays.table) if relays.table.turns > 1 else candidacy


def _ask(default: T, request: Callable[[], T], seconds: float) -> T:
    """The result of a request to the store or etcd, or `default` if it fails or takes more than `seconds`."""
    return _outcome(default, begin("ask", lambda _: request()), seconds)


def _outcome(default: T, work: Work[T], seconds: float) -> T:
    with suppress(UnbrokenError, OSError):
        return work.outcome(seconds)
    return default


def _is_closed(ledger: Ledger, launch: str) -> bool:
    return ledger.read().has_closed(launch)


class _BusyTimer:
    """Measures the time for which this thread runs or waits for a core. Unlike a freeze, both count as elapsed."""

    def __init__(self) -> None:
        self.waited = 0.0
        """The part of the last result that was a wait for a core."""
        self._schedstat, self._ran, self._queued = -1, 0.0, 0.0
        with suppress(OSError):
            self._schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self.since_last()

    def since_last(self) -> float:
        ran, queued, self._ran = self._ran, self._queued, time.thread_time()
        with suppress(OSError, IndexError):
            self._queued = int(os.pread(self._schedstat, 64, 0).split()[1]) / 1e9
        self.waited = self._queued - queued
        return self._ran - ran + self.waited


def _config(candidacy: Candidacy, generation: int, last: Status | None) -> CoordinatorConfig:
    """`last` is the status from before the run's start, if this is its first coordinator since."""
    s = candidacy.settings
    return CoordinatorConfig(
        profile=candidacy.profile,
        layout_config=s.layout_config,
        cadence=s.cadence,
        deadline=s.deadline,
        memory=s.memory,
        generation=generation,
        process=events.Process(socket.gethostname(), os.getpid()),
        settle=candidacy.settle,
        vacancy=candidacy.vacancy,
        speeds=last.speeds if last and last.live else {},
        run=candidacy.credentials.run,
        keep_every=s.keep_every or 0,
        stop_timeout=s.stop_timeout,
        agent=candidacy.agent,
        inherited=candidacy.inherited,
        has_open_paths=candidacy.has_open_paths,
    )


class _Server:
    """The event loop of an elected coordinator."""

    def __init__(
        self, candidacy: Candidacy, claim: Claim, listener: Listener, store: Store, lease: Lease, agent: socket.socket
    ) -> None:
        self._candidacy, self._lease, self._agent = candidacy, lease, agent
        last = _ask(None, partial(read_status, store), candidacy.settings.deadline / 10) if candidacy.started else None
        self._coordinator = Coordinator(_config(candidacy, claim.generation, last))
        self._orders, self._forecast = Orders(self._coordinator), Forecast()
        self._inbox, self._listener, self._poller = Inbox(), listener, zmq.Poller()
        self._store = BorrowedStore(store, self._send_request, request_seconds(candidacy.settings.deadline))
        self._storage = StorageThread(
            self._store,
            self._coordinator,
            self._inbox.post,
            candidacy.credentials.launch,
            candidacy.settings.retracts_to,
            self._orders.inherit,
        )
        self._dispatcher = Dispatcher(candidacy, self._coordinator, lease, self._listener, claim.address)
        self._subscribers, self._dispatcher.read_clock = self._dispatcher.subscribers, time.monotonic
        self._proofs = ProofReader(store, self._inbox.post, self._coordinator.lenders, self._send_request)
        self._dispatcher.take_reply, self._dispatcher.take_proof_request = self._take_reply, self._proofs.take_request
        self._dispatcher.hear_host = self._hear_host
        self._farewells: dict[str, threading.Event] = {}
        """By drained host. Each is set once the status says that the host has left."""
        self._is_closed = partial(_is_closed, Ledger(self._store), candidacy.credentials.launch)
        self._leave_at: float | None = None
        self._host_is_stopping = False
        self._resigned = False
        self._is_borrowing = False
        """Stays set if the lender fails."""
        self._resumed_at = time.monotonic()
        """The election, or the end of the last freeze. For a deadline after either, a rival may have won too."""
        if candidacy.started and not candidacy.started.timeline:  # One that began a timeline is in the history already.
            self._storage.record(replace(candidacy.started, from_save=False, down_since=last.time if last else 0.0))

    def run(self) -> None:
        planning, turns = self._coordinator.balancer.planning, self._turns()
        planning.is_sliced = True
        for _ in turns:
            planning.work(take_turn=partial(next, turns, False))

    def _turns(self) -> Iterator[bool]:
        """The loop, which yields True after each turn."""
        coordinator, poller, listener = self._coordinator, self._poller, self._listener
        deadline = coordinator.config.deadline
        for source in (listener.router, listener.monitor, self._inbox.bell, self._agent.fileno()):
            poller.register(source, zmq.POLLIN)
        self._lease.keep(lambda term: self._inbox.post(partial(self._resign, term)))
        if not self._candidacy.owns_etcd:
            in_background("crowd", self._count_the_crowd)
        REAL_SYSTEM.start("orders", self._read_orders)
        tick_ms = min(math.ceil(1000 * deadline / _TICKS_PER_DEADLINE), _MAX_TICK_MS)
        last, busy = time.monotonic(), _BusyTimer()
        status_due = last + (0 if self._candidacy.started else CHECK_SECONDS / 2)  # A successor knows nothing yet.
        while not self._resigned and not self._may_leave(last):
            is_planning = coordinator.balancer.planning.pending is not None
            ready = dict(poller.poll(0 if is_planning else 1 if listener.calling else tick_ms))
            if term := self._lease.rival_after_pause(time.monotonic() - last):
                return self._resign(term)  # This process was frozen, so closed connections are not deaths.
            if time.monotonic() - last > CHECK_SECONDS and _ask(False, self._is_closed, deadline / 10):
                return self._resign_for_a_stop()  # A successor has come and gone.
            now = time.monotonic()  # Read only now, or a slow etcd would look like another freeze.
            self._resumed_at, last = now if now - last > _FREEZE * deadline else self._resumed_at, now
            if now - self._resumed_at > deadline:
                self._lease.lapsed = False
            lease = self._lease
            coordinator.mandate.hear_lease(lease.confirmations, lease.confirmed, lease.replaceable, lease.doubts)
            self._dispatcher.tick(now, time.time, busy.since_last())
            coordinator.mandate.starvation.note_wait(busy.waited)
            if self._agent.fileno() in ready:
                poller.unregister(self._agent.fileno())
                self._leave_at = now + (0 if coordinator.ended else _LINGER_SECONDS)
            if self._leave_at is not None and (self._candidacy.owns_etcd or not self._lease.replaceable):
                coordinator.stop.closing = True  # Without etcd, no successor can be elected to save the state.
            self._take_input(ready, now)
            if now >= status_due:
                status_due, self._storage.status = now + CHECK_SECONDS, self._status()
                self._dispatcher.check_connections(now)
            coordinator.out.wall = time.time()  # After a long plan, an eviction would otherwise predate its cause.
            # A rival that stood during a freeze may win only after its end, and take the workers then.
            if term := self._dispatcher.take_closed(now, unsure=now - self._resumed_at < deadline):
                self._resign(term)
            self._carry_out(now)
            self._lease.rank, self._lease.predecessor = coordinator.rank, coordinator.side.predecessor
            self._lease.hosts, self._lease.routes = self._subscribers.size, self._dispatcher.relays.table
            if (
                not (is_planning or has_message(listener.router))
                and (timeout_scale := timings.timeout_scale(coordinator.membership.world_size)) > 1
            ):
                time.sleep((_MID_STEP_NAP_SECONDS if self._is_in_mid_step else _NAP_SECONDS) * timeout_scale)
            yield True
        if not self._resigned:
            # If other hosts' workers remain, one of those hosts takes over. It must wait until this process has exited,
            # so the wait for the store is short then. Its workers know the steps that are not yet written.
            self._return_the_store()
            self._storage.status = self._status(stopped=self._is_last)
            is_the_end = self._is_last or coordinator.ended is not None
            self._storage.close(deadline if is_the_end else _LINGER_SECONDS, outwaits_slowness=is_the_end)
        return None

    def _count_the_crowd(self) -> None:
        """Runs on a thread of its own, since a crowd may come to a run at any time."""
        settings, token = self._candidacy.settings, self._candidacy.credentials.token
        crowd = Crowd(Etcd(settings.etcd, timeout=settings.deadline, token=token), token, settings.directory)
        while True:
            settled = self._subscribers.settled
            if (hosts := crowd.size()) is not None:
                self._inbox.post(partial(self._dispatcher.hosts_are_starting, hosts, settled))
            is_starting = self._candidacy.started and self._coordinator.balancer.layout is None
            time.sleep(_CROWD_SECONDS if is_starting else CHECK_SECONDS)

    def _read_orders(self) -> None:
        """Runs on a thread of its own. The storage thread reports any trouble with the store."""
        credentials = self._candidacy.credentials
        store = RepeatingStore(self._store, request_seconds(self._candidacy.settings.deadline))
        box = OrderBox(store, credentials.launch, order_key(credentials))
        while True:
            time.sleep(CHECK_SECONDS)
            with suppress(UnbrokenError):
                standing = box.read()
                if standing and self._is_closed():
                    self._inbox.post(self._resign_for_a_stop)
                    return
                self._inbox.post(partial(self._obey, standing))

    def _hear_host(self, heartbeat: m.HostHeartbeat) -> bool:
        """Returns whether the host may exit. Until the store has its word, it must repeat that to any successor."""
        self._orders.hear_host(heartbeat)
        if not (heartbeat.has_left and heartbeat.host in self._orders.drained):
            return False
        if heartbeat.host not in self._farewells:
            self._storage.status = self._status()
            self._farewells[heartbeat.host] = self._storage.flush()
        return self._farewells[heartbeat.host].is_set()

    def _resign_for_a_stop(self) -> None:
        self._resign(m.term_of(self._coordinator.config.generation))

    def _obey(self, standing: dict[str, Order | None]) -> None:
        subscribers = self._subscribers
        subscribers.tell_to_leave(self._orders.review(standing, subscribers.names, subscribers.size))
        if self._orders.have_ended_the_run and self._candidacy.agent not in subscribers.names:
            self._leave_at = self._leave_at or time.monotonic()  # Its own agent is frozen, and cannot tell it to go.
        if standing:
            self._storage.status = self._status()

    @property
    def _is_in_mid_step(self) -> bool:
        """Whether most workers are still computing, so that nobody waits for the coordinator."""
        round_ = self._coordinator.round
        return isinstance(round_.command, m.Work) and 2 * len(round_.unanswered) > len(round_.members)

    @property
    def _is_last(self) -> bool:
        coordinator = self._coordinator
        return coordinator.stop.closing or not coordinator.membership.live or self._orders.have_ended_the_run

    def _return_the_store(self) -> None:
        """Writes the history and the status through the lender, if any, before it or this coordinator leaves.

        Messages are taken meanwhile, but their effects wait, so nothing dismisses the lender. If it fails, or takes
        a deadline, another host's worker takes its place.
        """
        if not self._is_borrowing:
            return
        self._storage.status = self._status(stopped=self._is_last)
        written, tried = self._storage.flush(), set[str]()
        for _ in range(_LAST_LENDERS):
            tried.add(m.host_of(self._store.lender))
            end = time.monotonic() + self._coordinator.config.deadline
            while self._store.lender and not written.is_set() and (now := time.monotonic()) < end:
                self._take_input(dict(self._poller.poll(_MAX_TICK_MS // 10)), now)
                self._dispatcher.flush(now, at_once=True)
            others = [worker for worker in self._coordinator.lenders() if m.host_of(worker) not in tried]
            if written.is_set() or not others:
                break
            self._store.turn_to(others[0])
        self._store.turn_to("")
        self._is_borrowing = False

    def _take_input(self, ready: dict[object, int], now: float) -> None:
        if self._inbox.bell in ready:
            self._inbox.run()
        if self._listener.monitor in ready:
            self._listener.note_hang_ups(now)
        self._dispatcher.take_messages(now)

    def _carry_out(self, now: float) -> None:
        effects = self._coordinator.effects()
        self._host_is_stopping |= self._coordinator.config.agent in map(m.host_of, self._coordinator.membership.leaving)
        if any(isinstance(effect, Emit) and not isinstance(effect.event, events.Stepped) for effect in effects):
            self._storage.status = self._status()  # A user who sees a pause may ask for the status at once.
        elif self._forecast.is_running_out(self._coordinator.log.reached):
            self._storage.status = self._status()
            self._storage.hurry()
        for effect in effects:
            match effect:
                case Send():
                    is_lender = not self._store.lender or self._store.lender in effect.workers
                    dismisses_lender = isinstance(effect.message, m.Shutdown) and is_lender
                    if dismisses_lender and (self._is_last or self._coordinator.commit.paused):
                        self._return_the_store()
                    for worker in effect.workers:
                        self._dispatcher.command(worker, effect.message, now)
                case Emit():
                    # A stop is no pause. If other hosts stay and must wait, the next coordinator records that.
                    if not (self._host_is_stopping and isinstance(effect.event, events.Paused)):
                        self._storage.record(effect.event)
                    if effect.event is self._coordinator.ended:  # A host that hears of it ends its workers.
                        self._return_the_store()
                    self._subscribers.publish(effect.event)
                    if self._coordinator.ended:  # Before the workers are dismissed, or their hosts would restart them.
                        self._dispatcher.tell_hosts(now, at_once=True)
                case Record():
                    self._storage.record(effect.event)
                case FindCheckpoint() | CommitCheckpoint() | MarkInDoubt() | RecordEvidence():
                    self._storage.submit(effect)
                case FindRival():
                    self._storage.find_rival(effect)
                case CleanUp():
                    self._storage.clean_up(effect)
                case MakeRoom():
                    self._storage.make_room()
                case BorrowStore():
                    self._store.lender, self._is_borrowing = self._store.lender or effect.worker, True
                case Resign() if self._lease.replaceable or not effect.unfit:
                    self._resign(effect.term, effect.unfit, effect.refusal)
                    break
        self._dispatcher.flush(now, at_once=self._resigned or self._leave_at is not None)
        if self._lease.replaceable and not self._coordinator.stop.closing:
            self._store.lender, self._is_borrowing = "", False  # A host that has the store is the better coordinator.

    def _take_reply(self, reply: m.StoreReply) -> None:
        self._store.take(reply)
        self._proofs.take_reply(reply)

    def _send_request(self, worker: str, request: m.StoreRequest) -> None:
        """Any thread may call this."""
        self._inbox.post(lambda: self._dispatcher.command(worker, request, time.monotonic()))

    def _resign(self, term: int, unfit: bool = False, refusal: str = "") -> None:
        self._resigned = True
        self._agent.send(encode(Resigned(m.first_generation(term, 0), lacks_store=unfit, refusal=refusal)))

    def _may_leave(self, now: float) -> bool:
        if self._leave_at is None:
            return False
        if self._coordinator.ended:
            return self._subscribers.has_been_told(now - self._leave_at)
        needed = self._coordinator.membership.leaving or self._coordinator.owes_checkpoint()
        if self._is_last and now - self._leave_at < self._coordinator.config.deadline:
            others = set(self._subscribers.names) - {self._candidacy.agent}
            needed = needed or not self._orders.drained.isdisjoint(others)  # No successor would hear their last word.
        return now > self._leave_at and not needed

    def _status(self, stopped: bool = False) -> Status:
        table, etcd = self._dispatcher.relays.table, self._candidacy.settings.etcd
        status = describe(self._coordinator, time.time(), table, etcd, stopped)
        hosts = sorted({*self._subscribers.names, *map(m.host_of, self._coordinator.membership.live)})
        status = replace(status, launch=self._candidacy.credentials.launch, hosts=tuple(hosts))
        commit = self._coordinator.commit
        is_training = commit.laid_out is not None and commit.paused is None
        may_reach = self._forecast.renew(time.monotonic(), self._coordinator.log.reached, is_training)
        return self._orders.added_to(replace(status, may_reach=may_reach, deadline=self._coordinator.config.deadline))
