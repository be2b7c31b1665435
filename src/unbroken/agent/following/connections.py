"""An agent's sockets towards the coordinator, direct or through relays, and the relay that it may run for others."""

import math
from collections.abc import Callable, Iterator

import msgspec
import zmq

from unbroken.agent.following.relay import RelayProcess
from unbroken.agent.following.roll_calls import RollCalls
from unbroken.agent.following.routes import RouteSelector
from unbroken.agent.following.watcher import RUNNING, Watcher
from unbroken.comm import messages as m
from unbroken.comm.listener import Listener, open_listener
from unbroken.comm.settings import Settings
from unbroken.comm.sockets import Connection, Network
from unbroken.events import Evicted

_HEAD_START = 0.12
"""If the second relay reports a new coordinator, the current one is suspected sooner, by this share of the deadline."""
_UNRELAYED = 0.4
"""After this share of the deadline with neither an answer nor a roll call from a relay, a host dials the watchers."""
_IN_FULL = 0.25
"""After this share of the deadline, the next heartbeat is a full one. The coordinator gives a host up after 0.4."""
_WATCHER_S_TABLE = 0.09
"""Deadlines. In a large run, a watcher's whole table goes only with its regular heartbeats."""
_FLIGHT = 1.5
"""Deadlines for which a host's pulse names the relay that it has left."""
_STANDS_IN = 1
"""Deadlines. A host stops standing in if no sibling has used its relay for so long."""


class AgentConnections:
    """Sends the agent's heartbeats, and keeps a socket open to each address that its `RouteSelector` may need."""

    def __init__(
        self,
        host: str,
        jitter: float,
        network: Network,
        settings: Settings,
        warn: Callable[[str], None],
        start_relay: Callable[[], RelayProcess],
        listen: Callable[[Network], tuple[Listener, str]] = open_listener,
        place: float | None = None,
    ) -> None:
        """With the `place` that the host had in its start, it gets the relay to which its proof has opened a path."""
        self.jitter = jitter  # In [0, 1). It keeps a large run's hosts from all acting at once.
        self.poller = zmq.Poller()
        self.watcher = Watcher(host, settings.deadline)
        self.coordinator = ""  # The address of the direct connection. Empty while relays carry everything.
        self.own_coordinator = ""  # The address of the last coordinator that this host started.
        self.may_relay = True
        self.was_let_in = False  # Whether the coordinator itself has taken this host's proof.
        self.heartbeat_due = False  # Whether the next heartbeat should be sent at once.
        self._network, self._settings, self._warn, self._start_relay = network, settings, warn, start_relay
        self._selector = RouteSelector(host if place is None else str(place), jitter, settings.deadline)
        self._lines: dict[str, Connection[m.ToHost]] = {}
        self._relay: RelayProcess | None = None
        self._roll_calls = RollCalls(self.watcher, network, self.poller, *listen(network), settings.deadline)
        self._siblings = self._roll_calls.siblings
        self._stands_in_for, self._stood_in_at = "", 0.0
        """The lost relay that this host's replaces, until a coordinator lists that. And when it was last in use."""
        self._fled, self._fled_at, self._orphaned_at = "", -math.inf, -math.inf
        self._called_at = -math.inf  # When a relay last passed on a roll call.
        self._gist: object = None  # What the last full heartbeat said, and where it went.
        self._sent_in_full_at = 0.0
        self._sightings_sent: tuple[object, float] = None, 0.0  # Where the whole table last went, and when.
        self._evictions_sent: set[Evicted] = set()  # In that table, or since.
        self._overdue = self._has_had_turns = self._has_relay_crashed = False
        self._tried: list[str] = []  # The relays that got the last heartbeat.
        self._has_turn = False  # Whether a host of a large run, which could use relays, may now dial the coordinator.
        self._answered = 0.0
        """When the current route last answered a heartbeat. Events do not count: they prove only the way down."""

    @property
    def route(self) -> m.Route | None:
        """The route that this host's workers should use. None until a coordinator has accepted the host."""
        return self._selector.taken

    @property
    def table(self) -> m.RouteTable:
        return self._selector.known

    @property
    def relays(self) -> tuple[str, ...]:
        return self._selector.known.relays

    @property
    def is_direct(self) -> bool:
        return self._selector.is_direct

    @property
    def relaying(self) -> bool:
        return self._relays_in(self.table)

    @property
    def is_last_sibling(self) -> bool:
        """Whether this host has just lost its relays and all its siblings, so that only etcd can name a relay."""
        return self._siblings.has_no_elder

    @property
    def in_use(self) -> bool:
        """Whether other hosts are using this host's relay."""
        return self._relay is not None and self._relay.in_use

    @property
    def coordinating(self) -> bool:
        return self.own_coordinator == self.coordinator != ""

    @property
    def may_dial(self) -> bool:
        """Whether this host may connect to the coordinator. In a large run, few may at any time."""
        return self._has_turn or not self._takes_turns

    @property
    def _takes_turns(self) -> bool:
        is_one_of_the_few = self.is_direct and (self.route is not None or self.was_let_in)
        return self.table.turns > 1 and not (is_one_of_the_few or self._needs_direct_route(self.table))

    def learn(self, table: m.RouteTable) -> None:
        """Takes a table from etcd or the store. The hosts of a small run get theirs from the coordinator itself.

        That table may be from the other side of a split. So no host gives up a relay for it that still serves it.
        """
        is_served = self.relaying or not (self.is_direct or self._selector.is_unserved)
        if self.table.turns > 1 and is_served:
            return
        if table.edition != self.table.edition and max(table.turns, self.table.turns) > 1:
            self._selector.choose(table, self._needs_direct_route(table))
            self.heartbeat_due = True
            self._update_sockets()

    def note_etcd(self, now: float) -> None:
        self._selector.note_network(now)

    def note_own_coordinator(self, address: str) -> None:
        """etcd may have shown its table a moment earlier, when this host still took it for another's."""
        self.own_coordinator = address
        if self.table.coordinator == address:
            self._selector.choose(self.table, alone=True)

    def connect(self, coordinator: str) -> None:
        self.coordinator, self.heartbeat_due = coordinator, True
        self._update_sockets()

    def send(self, heartbeat: m.HostHeartbeat, now: float, is_lost: bool) -> None:
        selector, watcher, self.heartbeat_due = self._selector, self.watcher, False
        heartbeat = msgspec.structs.replace(heartbeat, relay=self._relay_offer(), ways=selector.known.edition)
        stays_direct = selector.known.edition and not (selector.relays or self._takes_turns)
        if selector.known.turns > 1 and selector.relays:
            heartbeat = msgspec.structs.replace(heartbeat, sibling_address=self._roll_calls.address)
        heartbeat = msgspec.structs.replace(heartbeat, stands_in_for=self._stands_in_for)
        heartbeat = watcher.add_to(heartbeat, self._roll_calls.address if stays_direct else "", is_lost)
        heartbeat = self._without_repeated_sightings(heartbeat, now)
        self._tried = selector.to_try(now, now - self._answered)
        addresses = sorted({self.coordinator, selector.address, *self._tried} & self._lines.keys())
        message = self._shorten(heartbeat, addresses, now)
        for address in addresses:
            self._lines[address].send(message)
        for address in sorted(self._lines.keys() & selector.to_ask(now, now - self._answered)):
            self._lines[address].send(m.Inquiry(heartbeat.pulse))

    def _without_repeated_sightings(self, heartbeat: m.HostHeartbeat, now: float) -> m.HostHeartbeat:
        """A large run's whole table costs a coordinator much time, most of all one that is slow to confirm it."""
        if not heartbeat.sightings or self.table.turns == 1:
            return heartbeat
        to, then = self._sightings_sent
        interval = (_WATCHER_S_TABLE if self.watcher.is_appointed else 1) * self._settings.deadline
        if to != (self.coordinator, self.route) or now - then > interval:
            self._sightings_sent = (self.coordinator, self.route), now
            self._evictions_sent = set(heartbeat.sightings.unwritten)
            return heartbeat
        evicted = [event.worker for event in heartbeat.sightings.unwritten if event not in self._evictions_sent]
        self._evictions_sent.update(heartbeat.sightings.unwritten)
        excerpt = self.watcher.table.excerpt(heartbeat.sightings.time, evicted)
        return msgspec.structs.replace(heartbeat, sightings=excerpt)

    def _shorten(self, heartbeat: m.HostHeartbeat, addresses: list[str], now: float) -> m.ToCoordinator:
        """A relay passes short heartbeats on as one list, which costs the coordinator almost nothing."""
        pulse, deadline = heartbeat.pulse, self._settings.deadline
        gist = addresses, list(pulse.silences), msgspec.structs.replace(heartbeat, sent=0.0, pulse=m.Pulse())
        # In a large run, full heartbeats for each late answer would keep a slow coordinator from catching up.
        may_wait = pulse.following or self.table.turns > 1
        is_calm = may_wait and max(pulse.silences.values(), default=0.0) < RUNNING * deadline
        is_repeat = gist == self._gist and now - self._sent_in_full_at < _IN_FULL * deadline
        if is_calm and is_repeat and not self.is_direct and addresses == [self._selector.address]:
            return m.ShortHostHeartbeat(pulse)
        self._gist, self._sent_in_full_at = gist, now
        return heartbeat

    def receive(self, now: float) -> Iterator[tuple[str, m.EventBatch | m.Ping | m.Refusal]]:
        if self._relay:
            self._tend_relay(self._relay, now)
        # All are read first, since the caller may close any of them, and open it anew, for a message that it is given.
        for address, messages in [(address, connection.receive()) for address, connection in self._lines.items()]:
            for message in messages if address in self._lines else ():
                if isinstance(message, m.Resend):
                    self.heartbeat_due, self._gist = True, None
                    if address in self._selector.relays and self.route and address != self.route.address:
                        self._answered = min(self._answered, now - _HEAD_START * self._settings.deadline)
                elif isinstance(message, m.RelayState):
                    self._selector.hear_relay(address, message, now)
                    is_untried = len(self._tried) < len(self._selector.to_try(now, now - self._answered))
                    self.heartbeat_due |= is_untried
                elif isinstance(message, m.Roster):
                    if address == self._selector.address or address in self._selector.relays[:1]:
                        self._siblings.meet(message.siblings)
                elif isinstance(message, m.RollCall):  # The relay has answered it.
                    self.watcher.answer(message)
                    self._called_at = now
                elif address in self._lines:
                    yield address, message

    def tend_roll_calls(self, now: float, is_lost: bool) -> None:
        is_unrelayed = now - max(self._answered, self._called_at) > _UNRELAYED * self._settings.deadline
        may_stand_in = bool(self._stands_in_for) or self._siblings.is_eldest
        answers_directly = may_stand_in or ((self.is_direct or is_unrelayed) and self.may_dial)
        self._roll_calls.tend(self._relay, answers_directly, is_lost)
        self._has_had_turns |= self.table.turns > 1
        if self._has_had_turns:
            self._tend_siblings(now)
            self._tell_the_watcher(now)

    def _tell_the_watcher(self, now: float) -> None:
        has_turns, long_ago = self.table.turns > 1, now - _FLIGHT * self._settings.deadline
        if fled := self._selector.fled or self._stands_in_for:
            self._fled, self._fled_at, self._selector.fled = fled, now, ""
        own = self._relay.address if self._relay and self.relaying else ""
        fled = self._fled if self._fled_at > long_ago else ""
        pulse = m.Pulse(relay=own, fled=fled, was_orphaned=bool(fled) and self._orphaned_at > long_ago)
        self.watcher.route_pulse = pulse if has_turns else m.Pulse()
        if self.watcher.is_appointed:
            self.watcher.regrouping.note_relays(self.relays, self.watcher.now)

    def _tend_siblings(self, now: float) -> None:
        selector, siblings = self._selector, self._siblings
        if self._stands_in_for:
            self._review_standing_in(now)
        is_relayed = self.table.turns > 1 and not (self.is_direct or self._needs_direct_route(self.table))
        relay = selector.live_relay(now, now - self._answered) if is_relayed else ""
        siblings.tend(now, is_relayed, is_orphan=is_relayed and not relay)
        if is_relayed and not relay:
            self._orphaned_at = now
            relay = siblings.referral if siblings.referral != selector.address else ""
        if relay and relay != selector.address:
            selector.flee_to(relay, now)
            self.connect(self.coordinator)
        if siblings.must_stand_in and self._may_stand_in:
            self._stands_in_for, self._stood_in_at = selector.address, now
            self._relay = self._relay or self._start_relay()
            self._relay.follow(m.Route(self.table.coordinator, self.route.generation) if self.route else None)
            selector.choose(self.table, alone=True)
            self.connect(self.table.coordinator)
        if self._relay and self.relaying:
            siblings.answer(self._relay.address)
        elif relay or (is_relayed and self._may_stand_in):  # Otherwise a younger sibling must stand in.
            siblings.answer(relay)

    @property
    def _may_stand_in(self) -> bool:
        """Even a host that is stopping does, since the last checkpoint needs its workers and its siblings'."""
        return not self._has_relay_crashed and (self.may_relay or bool(self.watcher.pulse.silences))

    def _review_standing_in(self, now: float) -> None:
        self._stood_in_at = now if self.in_use else self._stood_in_at
        is_idle = now - self._stood_in_at > _STANDS_IN * self._settings.deadline
        if is_idle or not self._relay:
            self._stands_in_for = ""
            self._selector.choose(self.table, self._needs_direct_route(self.table))
            self.connect(self.coordinator)

    def answered(self, address: str, batch: m.EventBatch, now: float) -> bool:
        """Updates the route from a batch that arrived from `address`. False if the batch is outdated."""
        selector = self._selector
        route, direct = m.Route(address, batch.after.generation), address == self.coordinator
        if selector.is_outdated(route, direct):
            return False
        if not batch.catching_up:
            return True
        if batch.ways:
            selector.choose(batch.ways, self._needs_direct_route(batch.ways))
            if self._relay and self._relay.address in batch.ways.relays:
                self._stands_in_for = ""
            self.heartbeat_due = True
        selector.answered(route, direct, now - (self._answered or now))
        self._answered = now if selector.taken == route else self._answered or now
        if selector.taken == route and not direct and not selector.stranded(0):
            self.coordinator = ""
        if batch.start_relay and self._relay is None and self.may_relay:
            self._relay, self.heartbeat_due = self._start_relay(), True
        if self._relay:
            self._relay.follow(selector.taken if selector.is_direct else self._route_for_stragglers(route))
        self._update_sockets()
        return True

    def dropped(self) -> bool:
        """Whether the direct connection has closed since the last call."""
        dropped = [address for address, connection in self._lines.items() if connection.dropped()]
        for address in dropped:
            self._selector.dropped(address)
        return self.coordinator in dropped

    def is_lost(self, now: float, lost_if_direct: bool) -> bool:
        """Whether to look up the coordinator in etcd. A host behind relays leaves that to them while they answer."""
        selector, silence = self._selector, now - self._answered
        was, self._overdue = self._overdue, selector.overdue(silence)
        self.heartbeat_due |= self._overdue and not was
        if self._takes_turns:
            self._await_turn(now, silence)
        if selector.is_direct:
            return lost_if_direct
        if selector.stranded(silence) and not self.coordinator and self.may_dial:
            self.connect(selector.known.coordinator)
        return selector.stranded(silence)

    def _await_turn(self, now: float, silence: float) -> None:
        relays, self._has_turn = self._selector.relays, self._selector.review(now, silence)
        # Each relay has one last sibling. But if all relays are merely silent, every host may take itself for that.
        self._has_turn |= self.is_last_sibling and self._selector.was_hung_up_on
        if self.coordinator and not self._has_turn:
            self.connect("")
        elif relays != self._selector.relays:
            self.connect(self.coordinator)

    def _relay_offer(self) -> str | None:
        """This host's relay address. Empty if it has no relay but could start one, and None if it will not."""
        if self.coordinating or not self.may_relay:
            return None
        return self._relay.address if self._relay else ""

    def _needs_direct_route(self, table: m.RouteTable) -> bool:
        """The hosts that will elect the next coordinator connect directly, so that they notice its loss first."""
        is_coordinator = self.coordinating or table.coordinator == self.own_coordinator
        return self._relays_in(table) or is_coordinator or not self._settings.workers

    def _relays_in(self, table: m.RouteTable) -> bool:
        return bool(self._stands_in_for) or (self._relay is not None and self._relay.address in table.relays)

    def _route_for_stragglers(self, route: m.Route) -> m.Route | None:
        """A relay that has been replaced keeps serving the hosts that have not heard of the change."""
        return m.Route(self._selector.known.coordinator, route.generation) if self.in_use else None

    def _tend_relay(self, relay: RelayProcess, now: float) -> None:
        offered = relay.address
        relay.tend(now, listed=self.relaying)
        self.heartbeat_due |= relay.address != offered
        if relay.status is not None:
            self._relay, self.heartbeat_due = None, True
        if relay.status:
            self.may_relay, self._has_relay_crashed = False, True
            self._warn(f"This host's relay ended with status {relay.status}, so another host will relay in its place.")

    def _update_sockets(self) -> None:
        selector = self._selector
        wanted = {self.coordinator, *selector.relays, "" if selector.is_direct else selector.address} - {""}
        for address in sorted(self._lines.keys() - wanted):
            self.poller.unregister((connection := self._lines.pop(address)).socket)
            connection.close()
        for address in sorted(wanted - self._lines.keys()):
            connection = self._lines[address] = self._network.line(address, m.ToHost)
            self.poller.register(connection.socket, zmq.POLLIN)
