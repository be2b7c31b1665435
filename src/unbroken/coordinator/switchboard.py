"""The coordinator's connections, be they its own or a relay's. Nothing here touches all unless all need a message."""

import math
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from unbroken.wire import messages as m
from unbroken.wire.bundles import Packer
from unbroken.wire.lines import Lines, Route
from unbroken.wire.sockets import Codec, encode, pack

Heard = m.Report | m.Farewell | m.Watch

_LONG = 1000
_HELD_UP = 0.1
"""Share of the deadline. A bundle that is so old has lain behind a cut."""


class Switchboard:
    def __init__(self, lines: Lines, deadline: float) -> None:
        self.lines = lines
        self._codec = Codec[m.ToCoordinator | m.Bundle](m.ToCoordinator | m.Bundle)
        self._relayed: dict[Route, tuple[Route, Route]] = {}
        """For a connection to a relay: the relay's route here, and the connection's there."""
        self._packers: dict[Route, Packer] = defaultdict(Packer)
        self._closed: list[Route] = []
        self._reports: dict[Route, m.Report] = {}
        self._packed: dict[type, tuple[msgspec.Struct, bytes]] = {}
        self._deadline, self._newest = deadline, -math.inf

    def receive(self, most: int) -> Iterator[tuple[Route, Heard]]:
        for route, data in self.lines.receive(most):
            message = self._codec.decode(data)
            if isinstance(message, m.Bundle):
                yield from self._open(route, message)
            elif heard := self._in_full(route, message):
                yield route, heard

    def has_read_all(self, now: float) -> None:
        self._newest = max(self._newest, now)

    def send(self, route: Route, message: msgspec.Struct) -> None:
        """A long message is encoded once, however many get it. What goes through a relay waits for `flush`."""
        known, data = self._packed.get(type(message), (None, b""))
        if known is not message and known != message and len(data := pack(message)) > _LONG:
            self._packed[type(message)] = message, data
        if way := self._relayed.get(route):
            turn = message.turn if isinstance(message, m.Halt | m.Assign | m.Work) else None
            self._packers[way[0]].add(way[1], data, turn)
        elif route in self.lines:  # Or it went with its relay, and must not be taken for closed.
            self.lines.send(route, data)

    def flush(self, hold: float, now: float) -> None:
        while self._packers:
            relay, packer = self._packers.popitem()
            for parcel in packer.parcels(hold, now):
                self.lines.send(relay, encode(parcel))

    def ended(self, now: float, ping: m.Ping) -> tuple[set[Route], set[Route]]:
        """Since the last call: the routes that have closed, and those that are gone only because their relay is."""
        own = set(self.lines.closed(now, encode(ping)))
        closed, self._closed = own.union(self._closed), []
        orphaned = {route for route, (relay, _) in self._relayed.items() if relay in own} if own else set()
        for route in closed | orphaned:
            self._reports.pop(route, None)
            self._relayed.pop(route, None)
        return closed, orphaned - closed

    def _open(self, relay: Route, bundle: m.Bundle) -> Iterator[tuple[Route, Heard]]:
        age = self._age(bundle)
        for route, data in bundle.letters:
            self._relayed[relay + route] = relay, route
            heard = self._in_full(relay + route, self._codec.decode(data))
            if age and isinstance(heard, m.Report):  # Its worker may have stalled since.
                heard = msgspec.structs.replace(heard, deaf=heard.deaf + age)
            if heard:
                yield relay + route, heard
        self._closed += [relay + route for route in bundle.closed]

    def _age(self, bundle: m.Bundle) -> float:
        """Against other bundles and the last time that we had read all, so that our backlog counts against nobody."""
        if bundle.sent is None:
            return 0
        self._newest = max(self._newest, bundle.sent)
        return age if (age := self._newest - bundle.sent) > _HELD_UP * self._deadline else 0

    def _in_full(self, route: Route, message: object) -> Heard | None:
        if isinstance(message, m.Beat):
            if (report := self._reports.get(route)) and report.serial == message.like:
                return msgspec.structs.replace(report, serial=message.serial, deaf=message.deaf, stamp=message.stamp)
            self.send(route, m.Resend())
        if isinstance(message, m.Report):
            self._reports[route] = message
        return message if isinstance(message, m.Report | m.Farewell | m.Watch) else None
