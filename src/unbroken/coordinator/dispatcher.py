"""Maps workers and hosts to connections, and passes their messages to and from `Coordinator`."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.listener import Listener, RoutingId
from unbroken.coordinator.backlog import Backlog
from unbroken.coordinator.connections import Connections, Heartbeats
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.election import Candidacy
from unbroken.coordinator.lease import Lease
from unbroken.coordinator.liveness import Reason
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.rendezvous import FEW_HOSTS
from unbroken.coordinator.subscribers import Subscribers

CHECK_SECONDS = 1.0
"""Between two calls of `check_connections`."""
_MAX_DEAF, _MAX_STAMP_AGE = 0.05, 0.1
"""Multiples of --deadline. A report gets a `Ping` if its worker heard nothing for so long, or its stamp is so old."""
_LATE = 0.12
"""A multiple of --deadline. A worker that is silent for so long is pinged unasked, until its deadline."""
_REPEAT = 0.2
"""A multiple of --deadline. A command is not repeated sooner on a connection that is still open."""
_LONG_TURN = 0.06
"""A multiple of --deadline. After computing for so long, the coordinator reads its messages before it judges anyone."""
_BEHIND = 0.1
"""Seconds."""
_MESSAGES_PER_TURN = 64
"""Relays get their answers at the end of a turn, so it must be short even for a coordinator that is short of a core."""


def _machine(host: str) -> str:
    return m.machine_of(f"{host}-0-0")


class Dispatcher:
    def __init__(
        self, candidacy: Candidacy, coordinator: Coordinator, lease: Lease, listener: Listener, address: str
    ) -> None:
        deadline, generation = coordinator.config.deadline, coordinator.config.generation
        self._coordinator, self._lease = coordinator, lease
        self._membership, self._connections = coordinator.membership, Connections(listener, deadline)
        self.relays = Relays(address, candidacy.routes, candidacy.settings.fan_in, deadline)
        coordinator.rendezvous.had_relays = bool(candidacy.routes.relays)
        coordinator.rendezvous.had_turns = candidacy.routes.turns > 1
        coordinator.side.expects_orphans = coordinator.mandate.regrouping.expects_orphans
        self._inherited_relays = candidacy.routes.relays if candidacy.routes.turns > 1 else ()
        if self._inherited_relays:
            coordinator.mandate.inherit_relays(self._inherited_relays)
        self.subscribers = Subscribers(generation, deadline, self._connections.send, self.relays, candidacy.hosts)
        self._routes: dict[str, RoutingId] = {}
        self._serials: dict[str, int] = {}
        self._last_sent: dict[RoutingId, tuple[m.ToWorker, float]] = {}
        self._heard_at: dict[RoutingId, float] = {}
        self._pinged_at = self._ticked_at = 0.0
        self.read_clock: Callable[[], float] = lambda: self._ticked_at
        self._backlog = Backlog(deadline)
        self.take_reply: Callable[[m.StoreReply], None] = lambda _: None
        self.hear_host: Callable[[m.HostHeartbeat], bool] = lambda _: False
        """Returns `EventBatch.may_exit`."""
        self.take_proof_request: Callable[[m.ProofRequest, Callable[[m.Proof], None]], None] = lambda *_: None

    def tick(self, now: float, wall_clock: Callable[[], float], busy: float) -> None:
        """`Coordinator.tick`, but a report that has waited for a busy coordinator does not count as missing."""
        coordinator, deadline = self._coordinator, self._coordinator.config.deadline
        self._ticked_at = now
        frozen = coordinator.advance_clock(now, wall_clock(), busy)
        if busy > _LONG_TURN * deadline:
            self.take_messages(now)
            coordinator.out.wall = wall_clock()
        self._backlog.note(now, self._connections.has_backlog)
        if excused := self._backlog.excused_seconds(now):
            self._membership.resumed_at = self._membership.now
        is_reading = self._backlog.is_being_read(now)
        unread = excused + is_reading * self._backlog.seconds(now)
        if frozen > _LONG_TURN * deadline or not is_reading:
            coordinator.check_timeouts(max(frozen, unread))
        else:
            coordinator.check_stop()
            self._membership.withdraw_charges(unread)

    def take_messages(self, now: float, most: int = _MESSAGES_PER_TURN) -> int:
        """Handles up to `most` waiting messages, and returns their number."""
        messages, ping = list(self._connections.receive(most)), self._ping()
        since_tick = self.read_clock() - self._ticked_at
        for route, message in messages:
            match message:
                case m.Report():
                    if self._take_report(route, message, now) and self._needs_ping(message):
                        self._connections.send(route, ping)
                case Heartbeats():
                    for worker_route, report in message.reports:
                        self._take_report(worker_route, report, now)
                    self._connections.answer(route, message, ping)
                case m.HostHeartbeat():
                    # The answer has the time of the last tick, which may precede this heartbeat: see sightings.py.
                    self._take_heartbeat(route, replace(message, sent=message.sent - since_tick))
                case m.StoreReply():
                    self.take_reply(message)
                case m.ProofRequest():
                    self.take_proof_request(message, partial(self._connections.send, route))
                case m.Disconnect():
                    if self._routes.get(message.worker) == route:
                        self._forget_route(message.worker)
                    self._coordinator.disconnect(message)
        if lag := self._connections.take_lag():
            self._backlog.note_lag(now, lag)
        if not messages:
            self._connections.has_read_all(now)
        return len(messages)

    def check_connections(self, now: float) -> None:
        """Pings idle connections, to find any whose closing was missed. Also reviews the hosts and the relays."""
        for route in [route for route, heard in self._heard_at.items() if now - heard > CHECK_SECONDS]:
            self._connections.send(route, self._ping())
        self.subscribers.forget((), self._membership.now)
        if not self._coordinator.ended:
            self._review_relays()
        self._coordinator.expect(self.subscribers.workers)

    def hosts_are_starting(self, hosts: int, settled: int) -> None:
        """Takes etcd's count, and `Subscribers.settled` from just before it. So no host is counted twice."""
        subscribers, size = self.subscribers, hosts + settled
        self._coordinator.rendezvous.hosts_are_starting(hosts, arrived=len(subscribers))
        self.relays.announced = size if hosts else 0
        if not hosts or self._coordinator.ended:
            return
        if size > FEW_HOSTS:  # The lease, heartbeats and events then follow the rules for a large run at once.
            subscribers.size = max(subscribers.size, size)
            self._membership.world_size = max(self._membership.world_size, hosts)
        self._review_relays()

    def take_closed(self, now: float, unsure: bool) -> int:
        """Handles closed connections. If a rival coordinator has taken those workers, returns its term, and else 0.

        `unsure` says that a rival may have been elected unnoticed.
        """
        closed, orphaned = self._connections.ended(now, self._ping())
        if not closed:
            return 0
        gone = [worker for worker, route in self._routes.items() if route in closed]
        orphans = [worker for worker, route in self._routes.items() if route in orphaned]
        for worker in (*gone, *orphans):
            self._forget_route(worker)
        self._membership.relay_died(orphans)
        unexpected = not all(self._membership.evicted_for(worker, Reason.LEFT) for worker in gone)
        term = self._lease.rival_for_closed(unsure, self._membership.out_of_touch(gone)) if unexpected else 0
        if not term:
            self._coordinator.closed(gone)
        self.subscribers.forget(closed, self._membership.now)
        self._coordinator.expect(self.subscribers.workers)
        return term

    def command(self, worker: str, message: m.ToWorker, now: float) -> None:
        """Sends a message, but skips quick repeats: each report that crosses a command asks for that command again."""
        if (route := self._routes.get(worker)) is not None:
            last, then = self._last_sent.get(route, (None, now))
            if last is not message or now - then > _REPEAT * self._coordinator.config.deadline:
                self._last_sent[route] = message, now
                self._connections.send(route, message)

    def tell_hosts(self, now: float, at_once: bool) -> None:
        self.subscribers.time = self._membership.elapsed
        self.subscribers.flush(now, at_once, self._coordinator.watchers.news, self._coordinator.watchers.keepers)

    def flush(self, now: float, at_once: bool) -> None:
        self._ping_the_late(now)
        self._replace_lost_relays()
        if self.relays.is_growing(self._membership.now) and not self._coordinator.ended:
            self._review_relays()
        self.tell_hosts(now, at_once)
        self._connections.flush(timings.hold(self._coordinator.config.deadline, self._membership.world_size), now)

    def _review_relays(self) -> None:
        """A new table costs a heartbeat and an answer for each host, so it is not added to a backlog."""
        is_behind = self._backlog.is_being_read(self._ticked_at) and self._backlog.seconds(self._ticked_at) > _BEHIND
        if is_behind and self.relays.table.turns > 1 and not self.relays.is_short:
            return
        resumed_at = self._membership.resumed_at if self.relays.table.turns > 1 else 0.0
        self.subscribers.review_relays(self._membership.now, resumed_at)
        table = self.relays.table
        self._coordinator.mandate.regrouping.note_relays(table.relays if table.turns > 1 else (), self._membership.now)

    def _replace_lost_relays(self) -> None:
        """Hosts that count on a dead relay cannot be watchers, so the next failover would find none."""
        membership = self._membership
        is_settled = self._coordinator.commit.laid_out and not (membership.awaited or membership.evictions.withheld)
        if is_settled and not self._coordinator.ended and self.relays.give_up_inherited():
            self._review_relays()

    def _ping_the_late(self, now: float) -> None:
        """A worker that wakes must find a fresh stamp. With an old one, its report would not end its silence."""
        deadline = self._coordinator.config.deadline
        if now - self._pinged_at < timings.hold(deadline, self._membership.world_size):
            return
        self._pinged_at, ping = now, self._ping()
        earliest, latest = now - deadline, now - _LATE * deadline
        for route in [route for route, heard_at in self._heard_at.items() if earliest < heard_at < latest]:
            self._connections.send(route, ping)

    def _take_report(self, route: RoutingId, report: m.Report, now: float) -> bool:
        """Returns False for a report that was delayed in a relay which the worker has since left."""
        worker = report.peer.id
        if report.serial <= self._serials.get(worker, 0):
            return False
        if self._routes.get(worker, route) != route:
            self._forget_route(worker)
        self._routes[worker], self._serials[worker], self._heard_at[route] = route, report.serial, now
        generation = self._coordinator.config.generation
        if report.stamp and report.stamp.generation != generation:
            report = replace(report, stamp=None)
        self._coordinator.hear(report)
        return True

    def _needs_ping(self, report: m.Report) -> bool:
        config, stamp = self._coordinator.config, report.stamp
        if stamp is None or stamp.generation != config.generation:
            return True
        is_old = self._membership.elapsed - stamp.time > _MAX_STAMP_AGE * config.deadline
        return is_old or report.coordinator_silence > _MAX_DEAF * config.deadline

    def _forget_route(self, worker: str) -> None:
        route = self._routes.pop(worker)
        del self._serials[worker]
        self._heard_at.pop(route, None)
        self._last_sent.pop(route, None)

    def _take_heartbeat(self, route: RoutingId, heartbeat: m.HostHeartbeat) -> None:
        coordinator = self._coordinator
        if message := self._membership.turned_away.get(heartbeat.host):
            self._connections.send(route, m.Refusal(message))
        else:
            present = tuple(filter(None, (coordinator.commit.paused or coordinator.commit.laid_out, coordinator.ended)))
            coordinator.watchers.takes_turns = coordinator.side.takes_turns = self.relays.table.turns > 1
            coordinator.mandate.has_relays = bool(self.relays.table.relays)
            coordinator.hear_host(heartbeat)
            self._account_for_inherited_relays()
            may_exit = self.hear_host(heartbeat)
            self.subscribers.time, watch = self._membership.elapsed, coordinator.watchers.answer(heartbeat)
            self.subscribers.hear(route, heartbeat, self._membership.now, present, watch, coordinator.rank, may_exit)
            coordinator.expect(self.subscribers.workers)
            coordinator.hear_checks(heartbeat.host, heartbeat.checks, heartbeat.workers)
            coordinator.hear_setbacks(heartbeat.host, heartbeat.setbacks)
            for incident in heartbeat.incidents:
                coordinator.incident(incident)
            if self._should_hand_over_to(heartbeat):
                self.subscribers.invite(heartbeat.host, self._lease.revision)

    def _should_hand_over_to(self, heartbeat: m.HostHeartbeat) -> bool:
        """A starved coordinator waits for no calm moment, since it is the reason why none comes."""
        coordinator = self._coordinator
        if coordinator.mandate.starvation.is_starved and not heartbeat.workers:
            own = coordinator.config.agent or coordinator.config.process.host
            is_elsewhere = _machine(heartbeat.host) != _machine(own)
            return is_elsewhere and not (coordinator.stop.is_asked or coordinator.stop.closing or coordinator.ended)
        return coordinator.watchers.is_ready_spare(heartbeat.host) and coordinator.may_hand_over

    def _account_for_inherited_relays(self) -> None:
        relays, coordinator = self._inherited_relays, self._coordinator
        if relays and coordinator.mandate.regrouping.has_word_from_all(relays, self._membership.now):
            self._inherited_relays, coordinator.rendezvous.has_all_routes = (), True

    def _ping(self) -> m.Ping:
        stamp = m.Stamp(self._coordinator.config.generation, self._membership.elapsed)
        return m.Ping(self._membership.world_size, stamp)
