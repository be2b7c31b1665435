"""A process that stands between the coordinator and some other hosts, and combines what they and their workers say.

It keeps nothing that matters. If it stalls or dies, they turn to their second relay: see ways.py. It runs only for as
long as it is needed, so a host that has relayed keeps nothing of that.
"""

import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
import zmq

from unbroken.host.forker import Forker, Relayer
from unbroken.wire import messages as m
from unbroken.wire.bundles import Bundler
from unbroken.wire.lines import Lines
from unbroken.wire.settings import Membership, Settings
from unbroken.wire.sockets import Codec, Keys, Line, Network, encode

_BATCH = 256
_RESEND = encode(m.Resend())
# As shares of the deadline.
_TICK = 0.05
_PAUSE, _BACKLOG = 0.15, 0.02
"""After a pause so long, what arrives for so long may be as old as the pause."""
_SPARE = 4
"""For so long a relay stays that is neither listed nor used."""


class _News(msgspec.Struct, frozen=True):
    address: str = ""
    in_use: bool = False


class RelayProcess:
    """A host's relay, as the host sees it."""

    def __init__(self, forker: Forker, role: Relayer) -> None:
        self.address, self.in_use = "", False
        self.status: int | None = None
        """Once it has ended. 0 if that was because nobody needed it."""
        self._child, self._deadline = forker.start(role), role.settings.deadline
        self._way: m.Way | None = None
        self._needed = self._looked = 0.0
        self._frozen = False

    def follow(self, way: m.Way | None) -> None:
        """Never another relay, so that no message can go round in a circle."""
        if way != self._way:
            self._way = way
            self._child.tell(encode(way))

    def tend(self, now: float, listed: bool) -> None:
        if listed or self.in_use or not self.address:
            self._needed = now
        elif now - self._needed > _SPARE * self._deadline:
            self._child.hang_up()
        while data := self._child.listen():
            self.address, self.in_use = msgspec.structs.astuple(msgspec.msgpack.decode(data, type=_News))
        if now - self._looked > self._deadline:
            was, self._frozen, self._looked = self._frozen, self._child.frozen, now
            if was and self._frozen:  # By itself. Or we would go on offering it, and nobody would take its place.
                self._child.kill()
        self.status = self._child.poll()


def relay_for_others(settings: Settings, membership: Membership, host: socket.socket) -> None:
    """`host` sends the `Way` to the coordinator whenever it changes, and hangs up to end us."""
    network = Network(Keys(membership.token, membership.run), settings)
    router, address = network.listen(zmq.ROUTER)
    with suppress(ConnectionError):  # The host has died.
        Relay(Lines(router), address, network, settings.deadline).serve(host)


class Relay:
    def __init__(self, lines: Lines, address: str, network: Network, deadline: float) -> None:
        self.address = address
        self._lines, self._bundler = lines, Bundler()
        self._network, self._deadline = network, deadline
        self._codec = Codec[m.ToCoordinator](m.ToCoordinator)
        self._trunk: Line[m.Parcel] | None = None
        self._poller = zmq.Poller()
        self._now = self._stale_until = 0.0

    @property
    def in_use(self) -> bool:
        return len(self._lines) > 0 or self._bundler.due < math.inf

    def serve(self, host: socket.socket) -> None:
        for source in (self._lines.router, self._lines.monitor, host.fileno()):
            self._poller.register(source, zmq.POLLIN)
        told = _News()
        while True:
            if (news := _News(self.address, self.in_use)) != told:
                host.send(encode(told := news))
            ready = dict(self._poller.poll(math.ceil(1000 * (0.001 if self._lines.calling else self.wait))))
            if host.fileno() in ready:
                if not (data := host.recv(1024)):
                    return
                self.dial(msgspec.msgpack.decode(data, type=m.Way | None))
            if self._lines.monitor in ready:
                self._lines.note_hang_ups(time.monotonic())
            self.turn(time.monotonic)

    @property
    def wait(self) -> float:
        """Seconds from the last turn to the next, if nothing arrives."""
        return min(max(self._bundler.due - self._now, 0), _TICK * self._deadline)

    def turn(self, clock: Callable[[], float]) -> None:
        self._pass_down(clock())
        self._gather(clock())
        before, self._now = self._now, clock()
        if before and self._now - before > _PAUSE * self._deadline:
            self._stale_until = self._now + _BACKLOG * self._deadline
        if self._now < self._stale_until:
            self._bundler.forget_reports()
        if (bundle := self._bundler.bundle(self._now)) and self._trunk:
            self._trunk.send(bundle)

    def _pass_down(self, now: float) -> None:
        for parcel in self._trunk.receive() if self._trunk else ():
            self._bundler.note(parcel, now)
            for letter in parcel.letters:
                for route in letter.routes:
                    self._lines.send(route, letter.data)

    def _gather(self, now: float) -> None:
        for route, data in self._lines.receive(_BATCH):
            if message := self._codec.decode(data):
                self._bundler.take(route, message, data, self._now)  # It may have waited since the last turn.
        for route in self._lines.closed(now, _RESEND):
            self._bundler.close(route, now)

    def dial(self, way: m.Way | None) -> None:
        if self._trunk:
            self._poller.unregister(self._trunk.socket)
            self._trunk.close()
        self._trunk = self._network.line(way.address, m.Parcel) if way else None
        if self._trunk:
            self._poller.register(self._trunk.socket, zmq.POLLIN)
            self._bundler.start_anew()
            for route in self._lines:
                self._lines.send(route, _RESEND)
