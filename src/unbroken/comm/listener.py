"""A server socket with many clients, which finds out whose connection has closed without probing them all."""

import os
import socket
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import zmq
from zmq.utils.monitor import parse_monitor_message

from unbroken.comm.sockets import Network, Socket, drain, has_message
from unbroken.comm.strangers import Strangers

RoutingId = bytes
"""ZeroMQ's routing id for one connection. A client that reconnects gets a new one."""

_CHECKS = (0.001, 0.01, 0.05, 0.25)
"""Seconds after a connection has closed at which ZeroMQ is asked whether it has dropped the route."""
_NOW, _MORE = int(zmq.NOBLOCK), int(zmq.NOBLOCK | zmq.SNDMORE)


class Listener:
    def __init__(self, router: Socket) -> None:
        self.router = router
        self.monitor = router.get_monitor_socket(zmq.EVENT_ACCEPTED | zmq.EVENT_DISCONNECTED)
        self._strangers = Strangers(self._hang_up)
        self._port = int(router.get_string(zmq.LAST_ENDPOINT).rpartition(":")[2])
        router.router_mandatory = True
        self._descriptors: dict[RoutingId, int] = {}
        self._routes: dict[int, set[RoutingId]] = defaultdict(set)
        """By file descriptor, which is all that ZeroMQ reports of a closed connection. Descriptors get reused."""
        self._checks: dict[int, list[float]] = {}
        self._closing: set[RoutingId] = set()
        """Routes that accept no more messages, but whose last messages may still be unread."""
        self._closed: list[RoutingId] = []

    def __len__(self) -> int:
        return len(self._descriptors)

    def __contains__(self, route: RoutingId) -> bool:
        return route in self._descriptors

    def __iter__(self) -> Iterator[RoutingId]:
        return iter(list(self._descriptors))

    @property
    def calling(self) -> bool:
        """Whether `closed` should be called again soon, even if nothing arrives."""
        return bool(self._checks or self._closing)

    def receive(self, most: int) -> Iterator[tuple[RoutingId, bytes]]:
        for _ in range(most):
            if not has_message(self.router):
                self._settle()
                return
            route = self.router.recv(_NOW)
            frames = [self.router.recv(copy=False)]
            while frames[-1].more:
                frames.append(self.router.recv(copy=False))
            if route not in self._descriptors:
                descriptor = self._descriptors[route] = int(frames[0].get(zmq.SRCFD))
                self._routes[descriptor].add(route)
                self._strangers.discard(descriptor)
            yield route, b"".join([frame.bytes for frame in frames])

    def send(self, route: RoutingId, data: bytes) -> None:
        try:
            self.router.send(route, _MORE)
            self.router.send(data, _NOW)
        except zmq.ZMQError as error:
            if error.errno == zmq.EHOSTUNREACH:
                self._closing.add(route)

    def note_hang_ups(self, now: float) -> None:
        """Call it when the monitor is readable."""
        for event in map(parse_monitor_message, drain(self.monitor)):
            if event["event"] == zmq.EVENT_ACCEPTED:
                self._strangers.add(int(event["value"]))
            else:
                self._strangers.discard(descriptor := int(event["value"]))
                self._checks[descriptor] = [now + delay for delay in _CHECKS]

    def closed(self, now: float, harmless: bytes) -> list[RoutingId]:
        """The routes found closed since the last call. It finds out by sending them the message `harmless`."""
        for descriptor, times in list(self._checks.items()):
            if times[0] <= now:
                for route in self._routes[descriptor]:
                    self.send(route, harmless)
                times[:] = [due for due in times if due > now]
                if not times:
                    del self._checks[descriptor]
        closed, self._closed = self._closed, []
        return closed

    def _hang_up(self, descriptor: int) -> None:
        """ZeroMQ has no call for it. Its events come late, so the descriptor may be a member's or a file's by now."""
        if self._routes.get(descriptor):
            return
        with suppress(OSError), socket.socket() as copy:
            os.dup2(descriptor, copy.fileno(), inheritable=False)
            if copy.getsockname()[1:] == (self._port,):
                copy.shutdown(socket.SHUT_RDWR)

    def _settle(self) -> None:
        while self._closing:
            self._closed.append(route := self._closing.pop())
            if route in self._descriptors:
                self._routes[self._descriptors.pop(route)].remove(route)


def open_listener(network: Network) -> tuple[Listener, str]:
    """A listener on a free port, and the address at which others reach it."""
    router, address = network.listen(zmq.ROUTER)
    return Listener(router), address
