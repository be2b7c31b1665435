"""A host's connections towards the coordinator: straight, or through relays. It may also run a relay for others."""

from collections.abc import Callable, Iterator

import msgspec
import zmq

from unbroken.host.relay import RelayProcess
from unbroken.host.ways import Ways
from unbroken.wire import messages as m
from unbroken.wire.settings import Settings
from unbroken.wire.sockets import Line, Network

_HEAD_START = 0.12
"""Share of the deadline by which we doubt our relay sooner, when the other has found a new coordinator."""


class Uplink:
    def __init__(
        self,
        host: str,
        luck: float,
        network: Network,
        settings: Settings,
        warn: Callable[[str], None],
        start_relay: Callable[[], RelayProcess],
    ) -> None:
        self.luck = luck
        """From 0 to 1. It keeps a crowd's hosts from all doing the same at once."""
        self.poller = zmq.Poller()
        self.coordinator = ""
        """The address that we have dialled straight. Empty while relays carry everything."""
        self.own = ""
        """Of the last coordinator that this host has put up."""
        self.may_relay = True
        self.impatient = False
        """Whether the next heartbeat should go at once."""
        self._network, self._settings, self._warn, self._start_relay = network, settings, warn, start_relay
        self._ways = Ways(host, luck, settings.deadline)
        self._lines: dict[str, Line[m.ToHost]] = {}
        self._relay: RelayProcess | None = None
        self._overdue = False
        self._answered = 0.0
        """When a heartbeat was last answered by the way taken. Events prove only that some way down is open."""

    @property
    def way(self) -> m.Way | None:
        """For our workers, once a coordinator has accepted this host."""
        return self._ways.taken

    @property
    def relays(self) -> tuple[str, ...]:
        return self._ways.known.relays

    @property
    def relaying(self) -> bool:
        return self._relay is not None and self._relay.address in self.relays

    @property
    def in_use(self) -> bool:
        return self._relay is not None and self._relay.in_use

    @property
    def coordinating(self) -> bool:
        return self.own == self.coordinator != ""

    def connect(self, coordinator: str) -> None:
        self.coordinator, self.impatient = coordinator, True
        self._dial()

    def send(self, watch: m.Watch, now: float) -> None:
        ways, self.impatient = self._ways, False
        watch = msgspec.structs.replace(watch, relay=self._offer(), ways=ways.known.edition)
        targets = {self.coordinator, *ways.to_try(now, now - self._answered), ways.taken.address if ways.taken else ""}
        for address in sorted(targets & self._lines.keys()):
            self._lines[address].send(watch)

    def receive(self, now: float) -> Iterator[tuple[str, m.Bulletin | m.Refusal]]:
        if self._relay:
            self._tend_relay(self._relay, now)
        for address, line in list(self._lines.items()):
            for message in line.receive() if address in self._lines else ():
                if isinstance(message, m.Resend):
                    self.impatient = True
                    if address in self._ways.relays and self.way and address != self.way.address:
                        self._answered = min(self._answered, now - _HEAD_START * self._settings.deadline)
                elif address in self._lines:
                    yield address, message

    def answered(self, address: str, bulletin: m.Bulletin, now: float) -> bool:
        """False if this bulletin does not count."""
        ways, way, straight = self._ways, m.Way(address, bulletin.after.generation), address == self.coordinator
        if ways.is_outdated(way, straight):
            return False
        if not bulletin.catching_up:
            return True
        if bulletin.ways:
            ways.choose(bulletin.ways, self._goes_straight(bulletin.ways))
            self.impatient |= bool(ways.relays)
        ways.answered(way, straight, now - (self._answered or now))
        self._answered = now if ways.taken == way else self._answered or now
        if ways.taken == way and not straight and not ways.stranded(0):
            self.coordinator = ""
        if bulletin.start_relay and self._relay is None and self.may_relay:
            self._relay, self.impatient = self._start_relay(), True
        if self._relay:
            self._relay.follow(ways.taken if ways.straight else self._way_for_the_last(way))
        self._dial()
        return True

    def dropped(self) -> bool:
        """Whether the straight connection has closed since the last call."""
        dropped = [address for address, line in self._lines.items() if line.dropped()]
        for address in dropped:
            self._ways.dropped(address)
        return self.coordinator in dropped

    def is_lost(self, now: float, if_straight: bool) -> bool:
        """Whether to ask etcd who coordinates. Behind relays that is their business, for as long as they last."""
        ways, silence = self._ways, now - self._answered
        was, self._overdue = self._overdue, ways.overdue(silence)
        self.impatient |= self._overdue and not was
        if ways.straight:
            return if_straight
        if ways.stranded(silence) and not self.coordinator:
            self.connect(ways.known.coordinator)
        return ways.stranded(silence)

    def _offer(self) -> str | None:
        """Our relay's address. Empty if we have none but could start one, and None if we will not."""
        if self.coordinating or not self.may_relay:
            return None
        return self._relay.address if self._relay else ""

    def _goes_straight(self, ways: m.Directions) -> bool:
        """Those that are to elect the next coordinator must be the first to miss this one."""
        relaying = self._relay is not None and self._relay.address in ways.relays
        return relaying or ways.coordinator == self.own or not self._settings.workers

    def _way_for_the_last(self, way: m.Way) -> m.Way | None:
        """A relay that has been replaced serves those that have yet to hear of it."""
        return m.Way(self._ways.known.coordinator, way.generation) if self.in_use else None

    def _tend_relay(self, relay: RelayProcess, now: float) -> None:
        offered = relay.address
        relay.tend(now, listed=self.relaying)
        self.impatient |= relay.address != offered
        if relay.status is not None:
            self._relay, self.impatient = None, True
        if relay.status:
            self.may_relay = False
            self._warn(f"This host's relay ended with status {relay.status}, so another host will relay in its place.")

    def _dial(self) -> None:
        ways = self._ways
        wanted = {self.coordinator, *ways.relays, "" if ways.straight or not ways.taken else ways.taken.address} - {""}
        for address in sorted(self._lines.keys() - wanted):
            self.poller.unregister((line := self._lines.pop(address)).socket)
            line.close()
        for address in sorted(wanted - self._lines.keys()):
            line = self._lines[address] = self._network.line(address, m.ToHost)
            self.poller.register(line.socket, zmq.POLLIN)
