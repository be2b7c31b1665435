"""A server socket with many clients, which finds out whose connection has closed without probing them all."""

import os
import resource
import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import zmq
from zmq.utils.monitor import parse_monitor_message

from unbroken.comm.sockets import Network, Socket, has_message, waiting_messages
from unbroken.comm.strangers import Strangers
from unbroken.comm.turnstile import Turnstile, install_turnstile

RoutingId = bytes
"""ZeroMQ's routing id for one connection. A client that reconnects gets a new one."""

_CHECKS = (0.001, 0.01, 0.05, 0.25)
"""Seconds after a connection has closed at which ZeroMQ is asked whether it has dropped the route."""
_NOW, _MORE = int(zmq.NOBLOCK), int(zmq.NOBLOCK | zmq.SNDMORE)
_ENOUGH_DESCRIPTORS = 4096
"""ZeroMQ's thread accepts up to 2,000 connections ahead of `note_hang_ups`. A lower limit has no room for them."""
_IS_LISTENING = socket.SOL_SOCKET, socket.SO_ACCEPTCONN
_ADMITTED_AT_ONCE, _ADMISSION_MS = 256, 5
_TRIES_TO_INSTALL, _SECONDS_BETWEEN_TRIES = 100, 0.005


class Listener:
    def __init__(self, router: Socket) -> None:
        self.router = router
        self._strangers = Strangers(self._hang_up)
        self._port = int(router.get_string(zmq.LAST_ENDPOINT).rpartition(":")[2])
        is_cramped = resource.getrlimit(resource.RLIMIT_NOFILE)[0] < _ENOUGH_DESCRIPTORS
        failures = zmq.EVENT_ACCEPT_FAILED if is_cramped else 0  # A failure uses up an admission too.
        self.monitor = router.get_monitor_socket(zmq.EVENT_ACCEPTED | zmq.EVENT_DISCONNECTED | failures)
        self._turnstile = self._install_turnstile() if is_cramped else None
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
        self._read_monitor(now)
        for left in reversed(range(_ADMITTED_AT_ONCE)):  # It must end with an admission, or no event would follow.
            if not (self._turnstile and self._turnstile.admit_one() and left and self.monitor.poll(_ADMISSION_MS)):
                return
            self._read_monitor(now)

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

    def _read_monitor(self, now: float) -> None:
        """Each event is acted on before the next is read, since reading lets ZeroMQ's thread accept more."""
        for event in map(parse_monitor_message, waiting_messages(self.monitor)):
            if event["event"] == zmq.EVENT_ACCEPTED:
                self._strangers.add(int(event["value"]))
            elif event["event"] == zmq.EVENT_DISCONNECTED:
                self._strangers.discard(descriptor := int(event["value"]))
                self._checks[descriptor] = [now + delay for delay in _CHECKS]

    def _install_turnstile(self) -> Turnstile | None:
        for _ in range(_TRIES_TO_INSTALL):
            if turnstile := install_turnstile(self._is_listening):
                return turnstile
            time.sleep(_SECONDS_BETWEEN_TRIES)  # ZeroMQ's thread has yet to watch the new socket.
        return None

    def _is_listening(self, descriptor: int) -> bool:
        with suppress(OSError), socket.socket() as copy:
            os.dup2(descriptor, copy.fileno(), inheritable=False)
            return copy.getsockname()[1:] == (self._port,) and copy.getsockopt(*_IS_LISTENING) == 1
        return False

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
