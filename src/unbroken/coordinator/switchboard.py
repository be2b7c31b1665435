"""The coordinator's socket. With a thousand connections, nothing here may touch them all unless all need a message."""

from collections import defaultdict
from collections.abc import Iterator

import msgspec
import zmq
from zmq.utils.monitor import parse_monitor_message

from unbroken.wire import messages as m
from unbroken.wire.sockets import Codec, Socket, drain, pack

Route = bytes

_ROLL_CALLS = (0.001, 0.01, 0.05, 0.25)
"""Seconds after a connection has closed at which we ask ZeroMQ whether it has dropped the route."""
_LONG = 1000
_NOW, _MORE = int(zmq.NOBLOCK), int(zmq.NOBLOCK | zmq.SNDMORE)


class Switchboard:
    def __init__(self, router: Socket) -> None:
        self.router = router
        self.monitor = router.get_monitor_socket(zmq.EVENT_DISCONNECTED)
        router.router_mandatory = True
        self._codec = Codec[m.ToCoordinator](m.ToCoordinator)
        self._descriptors: dict[Route, int] = {}
        self._routes: dict[int, set[Route]] = defaultdict(set)
        """By descriptor, which is all that ZeroMQ says of a connection that has closed. They are used again."""
        self._roll_calls: dict[int, list[float]] = {}
        self._closed: list[Route] = []
        self._reports: dict[Route, m.Report] = {}
        self._packed: dict[type, tuple[msgspec.Struct, bytes]] = {}

    @property
    def calling(self) -> bool:
        return bool(self._roll_calls)

    def receive(self, most: int) -> Iterator[tuple[Route, m.Report | m.Watch]]:
        for _ in range(most):
            try:
                route = self.router.recv(_NOW)
            except zmq.Again:
                return
            frame = last = self.router.recv(copy=False)
            while last.more:
                last = self.router.recv(copy=False)
            if route not in self._descriptors:
                descriptor = self._descriptors[route] = int(frame.get(zmq.SRCFD))
                self._routes[descriptor].add(route)
            if message := self._in_full(route, self._codec.decode(frame.buffer)):
                yield route, message

    def send(self, route: Route, message: msgspec.Struct) -> None:
        """A long message is encoded once, however many get it."""
        known, data = self._packed.get(type(message), (None, b""))
        if known is not message and known != message and len(data := pack(message)) > _LONG:
            self._packed[type(message)] = message, data
        try:
            self.router.send(route, _MORE)
            self.router.send(data, _NOW)
        except zmq.ZMQError as error:
            if error.errno == zmq.EHOSTUNREACH and route in self._descriptors:
                self._routes[self._descriptors.pop(route)].remove(route)
                self._reports.pop(route, None)
                self._closed.append(route)

    def note_hang_ups(self, now: float) -> None:
        """Call it when the monitor is readable."""
        for event in drain(self.monitor):
            self._roll_calls[int(parse_monitor_message(event)["value"])] = [now + delay for delay in _ROLL_CALLS]

    def closed(self, now: float, ping: m.Ping) -> list[Route]:
        """The routes that were found closed since the last call."""
        for descriptor, times in list(self._roll_calls.items()):
            if times[0] <= now:
                for route in list(self._routes[descriptor]):
                    self.send(route, ping)
                times[:] = [due for due in times if due > now]
                if not times:
                    del self._roll_calls[descriptor]
        closed, self._closed = self._closed, []
        return closed

    def _in_full(self, route: Route, message: m.ToCoordinator | None) -> m.Report | m.Watch | None:
        if isinstance(message, m.Report):
            self._reports[route] = message
        if not isinstance(message, m.Beat):
            return message
        if (report := self._reports.get(route)) and report.serial == message.like:
            return msgspec.structs.replace(report, serial=message.serial, deaf=message.deaf)
        self.send(route, m.Resend())
        return None
