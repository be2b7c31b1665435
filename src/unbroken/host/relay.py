"""A thread that stands between the coordinator and some other hosts, and combines what they and their workers say.

It keeps nothing that matters. If it stalls or dies, they turn to their second relay: see ways.py.
"""

import math
import threading
import time
from collections.abc import Callable
from functools import partial

import zmq

from unbroken.errors import vital
from unbroken.wire import messages as m
from unbroken.wire.bundles import Bundler
from unbroken.wire.inbox import Inbox
from unbroken.wire.lines import Lines
from unbroken.wire.sockets import Codec, Line, Network, encode

_BATCH = 256
_RESEND = encode(m.Resend())
# As shares of the deadline.
_TICK = 0.05
_PAUSE, _BACKLOG = 0.15, 0.02
"""After a pause so long, what arrives for so long may be as old as the pause."""


def start_relay(network: Network, deadline: float) -> "Relay":
    router, address = network.listen(zmq.ROUTER)
    relay = Relay(Lines(router), address, network, Inbox(), deadline)
    threading.Thread(target=vital, args=(relay.serve,), name="relay", daemon=True).start()
    return relay


class Relay:
    def __init__(self, lines: Lines, address: str, network: Network, inbox: Inbox, deadline: float) -> None:
        self.address = address
        self._lines, self._bundler, self._inbox = lines, Bundler(), inbox
        self._network, self._deadline = network, deadline
        self._codec = Codec[m.ToCoordinator](m.ToCoordinator)
        self._way: m.Way | None = None
        self._trunk: Line[m.Parcel] | None = None
        self._poller = zmq.Poller()
        self._now = self._stale_until = 0.0

    @property
    def in_use(self) -> bool:
        return len(self._lines) > 0 or self._bundler.due < math.inf

    def follow(self, way: m.Way | None) -> None:
        """Never another relay, so that no message can go round in a circle."""
        if way != self._way:
            self._way = way
            self._inbox.post(partial(self._dial, way))

    def serve(self) -> None:
        for source in (self._lines.router, self._lines.monitor, self._inbox.bell):
            self._poller.register(source, zmq.POLLIN)
        while True:
            ready = dict(self._poller.poll(math.ceil(1000 * (0.001 if self._lines.calling else self.wait))))
            if self._inbox.bell in ready:
                self._inbox.run()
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

    def _dial(self, way: m.Way | None) -> None:
        if self._trunk:
            self._poller.unregister(self._trunk.socket)
            self._trunk.close()
        self._trunk = self._network.line(way.address, m.Parcel) if way else None
        if self._trunk:
            self._poller.register(self._trunk.socket, zmq.POLLIN)
            self._bundler.start_anew()
            for route in self._lines:
                self._lines.send(route, _RESEND)
