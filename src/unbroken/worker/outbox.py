"""A worker's connections to its peers. Those to other hosts share a ZeroMQ socket, since each costs a descriptor.

Each connection still has its own queue, with no bound, so a frozen peer holds up no other.
"""

import itertools
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import zmq

from unbroken.wire.sockets import Network, Socket
from unbroken.worker.shared_buffers import Sender

_COPIED_BYTES = 1 << 20
"""Shorter frames are copied. One that is lent to ZeroMQ comes back through a further thread, which takes the GIL."""
_SHARED_BYTES = 24 << 20
"""The most memory that a worker's shared buffers take together, however many peers it has on its host."""
_LINGER = 2
"""Deadlines for which a connection that we hang up may still send. TCP gives up on a stuck one after one.

ZeroMQ aborts the process if a connection breaks after it was cut short in mid-message, and before `tend`. On a slow
link the linger only puts that off. So a message is a short head and one frame, which ZeroMQ all but always takes from
the queue together.
"""
_LAST, _MORE = int(zmq.NOBLOCK), int(zmq.NOBLOCK | zmq.SNDMORE)


def _send_frames(socket: Socket, message: list[Any]) -> None:
    """Like `send_multipart`, without its checks and its arithmetic on enums, which cost more than a short message."""
    for frame in message[:-1]:
        socket.send(frame, _MORE, copy=False)
    socket.send(message[-1], _LAST, copy=False)


@dataclass(frozen=True)
class _Far:
    endpoint: str
    route: bytes


class Outbox:
    """Not for two threads at once."""

    def __init__(self, network: Network, deadline: float) -> None:
        self._network, self._deadline = network, deadline
        self._router = network.dialler(zmq.ROUTER)
        self._router.router_mandatory, self._router.copy_threshold = True, _COPIED_BYTES
        self._far: dict[str, _Far] = {}
        self._near: dict[str, Socket] = {}
        """Nothing gives up on a frozen process of this host, so only a socket of its own is safe to close."""
        self._shared: dict[str, Sender] = {}
        self._routes = (b"r%d" % number for number in itertools.count())
        """Each is new, since ZeroMQ keeps a name until its connection has closed."""

    def __contains__(self, peer: str) -> bool:
        return peer in self._near or peer in self._far

    def is_remote(self, peer: str) -> bool:
        """Whether we have a connection to it, and that leads to another host."""
        return peer in self._far

    def dial(self, peer: str, address: str) -> None:
        """Does nothing if we have a connection to it, or if the address is none."""
        if peer in self:
            return
        with suppress(zmq.ZMQError):
            if socket := self._network.dial_nearby(zmq.PUSH, peer):
                socket.copy_threshold, self._near[peer] = _COPIED_BYTES, socket
                with suppress(OSError):
                    self._shared[peer] = Sender(self._network.folder, peer)
            else:
                self._far[peer] = self._connect(address)

    def share(self, peer: str, message: list[Any]) -> bool:
        """Sends a header and at most one frame through shared memory, if it can. That may overtake earlier messages."""
        if peer not in self._shared:
            return False
        growth = max(_SHARED_BYTES - sum(sender.touched for sender in self._shared.values()), 0)
        return self._shared[peer].send(message[0], message[1] if len(message) > 1 else None, growth)

    def send(self, peer: str, message: list[Any]) -> None:
        """Loses the message if there is no connection, or ZeroMQ has given up on it. Then dial again."""
        far = self._far.get(peer)
        try:
            if far:
                _send_frames(self._router, [far.route, *message])
            elif peer in self._near:
                _send_frames(self._near[peer], message)
        except zmq.ZMQError:
            self.hang_up(peer)

    def hang_up(self, peer: str) -> None:
        """What it has not been sent yet may be lost, or come after later messages."""
        if sender := self._shared.pop(peer, None):
            sender.close()
        if socket := self._near.pop(peer, None):
            socket.close()
        elif far := self._far.pop(peer, None):
            self._router.linger = int(1000 * _LINGER * self._deadline)
            self._router.disconnect(far.endpoint)
            self._router.linger = 0

    def tend(self) -> None:
        """ZeroMQ finishes closing a connection only in a later call on its socket. One that fails will do."""
        with suppress(zmq.ZMQError):
            self._router.send(b"nobody", _MORE)

    def _connect(self, address: str) -> _Far:
        """A peer that has taken a dead one's port must not get its connection, which junk may have ruined for good.

        ZeroMQ closes all connections of one spelling together, so the port gets leading zeros.
        """
        host, _, port = address.rpartition(":")
        while any(far.endpoint == f"tcp://{host}:{port}" for far in self._far.values()):
            port = f"0{port}"
        endpoint = f"tcp://{host}:{port}"
        self._router.set(zmq.CONNECT_ROUTING_ID, route := next(self._routes))
        self._router.connect(endpoint)
        return _Far(endpoint, route)
