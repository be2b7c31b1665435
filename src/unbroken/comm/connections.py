"""A worker's outgoing connections. Those to other hosts share one ZeroMQ socket, to save file descriptors.

Each connection still has its own unbounded queue, so a frozen peer does not delay messages to the others.
"""

import itertools
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import zmq

from unbroken.comm.shared_buffers import Sender
from unbroken.comm.sockets import Network, Socket

_COPIED_BYTES = 1 << 20
"""Shorter frames are copied. A zero-copy frame is released by an extra thread, which takes the GIL."""
_SHARED_BYTES = 24 << 20
"""The most memory that a worker's shared buffers take together, however many peers it has on its host."""
_LINGER = 2
"""Deadlines for which a closed connection may go on sending. TCP gives up on a stuck connection after one deadline.

ZeroMQ aborts the process if a connection that was closed between two parts of a message then breaks before `tend` is
called. Lingering only postpones that. So a header and its frame go to another host as two messages of one part each.
"""
_LAST, _MORE = int(zmq.NOBLOCK), int(zmq.NOBLOCK | zmq.SNDMORE)


def _send_frames(socket: Socket, message: list[Any]) -> None:
    """Like `send_multipart`, without its checks and its arithmetic on enums, which cost more than a short message."""
    for frame in message[:-1]:
        socket.send(frame, _MORE, copy=False)
    socket.send(message[-1], _LAST, copy=False)


@dataclass(frozen=True)
class _Remote:
    endpoint: str
    route: bytes


class PeerConnections:
    """Not thread-safe."""

    def __init__(self, network: Network, deadline: float) -> None:
        self._network, self._deadline = network, deadline
        self._router = network.dialler(zmq.ROUTER)
        self._router.router_mandatory, self._router.copy_threshold = True, _COPIED_BYTES
        self._remote: dict[str, _Remote] = {}
        self._local: dict[str, Socket] = {}
        """Local connections never time out, so each has a socket of its own, which is safe to close at any time."""
        self._waiting: dict[str, tuple[str, list[list[Any]]]] = {}
        """For each peer whose name is being looked up: its address, and the messages for it."""
        self._shared: dict[str, Sender] = {}
        self._routes = (b"r%d" % number for number in itertools.count())
        """Routing ids are never reused, since ZeroMQ keeps an id until its connection has fully closed."""

    def __contains__(self, peer: str) -> bool:
        return peer in self._local or self.is_remote(peer)

    def is_remote(self, peer: str) -> bool:
        """Whether there is a connection to the peer, and it leads to another host."""
        return peer in self._remote or peer in self._waiting

    def dial(self, peer: str, address: str) -> None:
        """Connects to the peer. Does nothing if there is a connection already, or if the address is invalid."""
        if peer in self:
            return
        with suppress(zmq.ZMQError):
            if socket := self._network.dial_nearby(zmq.PUSH, peer):
                socket.copy_threshold, self._local[peer] = _COPIED_BYTES, socket
                with suppress(OSError):
                    self._shared[peer] = Sender(self._network.folder, peer)
            elif numeric := self._network.names.numeric(address):
                self._remote[peer] = self._connect(numeric)
            else:
                self._waiting[peer] = address, []

    def finish_dialling(self) -> None:
        """Connects to the peers whose names have been looked up since. Call it often."""
        for peer, (address, messages) in list(self._waiting.items()):
            if self._network.names.numeric(address):
                del self._waiting[peer]
                self.dial(peer, address)
                for message in messages:
                    self.send(peer, message)

    def share(self, peer: str, message: list[Any], lend: bool) -> bool:
        """Sends a header and at most one frame through shared memory, if it can. That may overtake earlier messages."""
        if peer not in self._shared:
            return False
        growth = max(_SHARED_BYTES - sum(sender.touched for sender in self._shared.values()), 0)
        return self._shared[peer].send(message[0], message[1] if len(message) > 1 else None, growth, lend)

    def send(self, peer: str, message: list[Any]) -> None:
        """Drops the message if there is no connection, or if ZeroMQ has given up on it. `dial` then reconnects."""
        remote = self._remote.get(peer)
        try:
            if remote:
                for part in message:
                    _send_frames(self._router, [remote.route, part])
            elif peer in self._local:
                _send_frames(self._local[peer], message)
            elif peer in self._waiting:
                self._waiting[peer][1].append(message)
        except zmq.ZMQError:
            self.hang_up(peer)

    def hang_up(self, peer: str) -> None:
        """Closes the connection. Queued messages may be lost, or arrive after later ones."""
        self._waiting.pop(peer, None)
        if sender := self._shared.pop(peer, None):
            sender.close()
        if socket := self._local.pop(peer, None):
            socket.close()
        elif remote := self._remote.pop(peer, None):
            self._router.linger = int(1000 * _LINGER * self._deadline)
            self._router.disconnect(remote.endpoint)
            self._router.linger = 0

    def tend(self) -> None:
        """ZeroMQ finishes closing a connection only during a later call on its socket, even a call that fails."""
        with suppress(zmq.ZMQError):
            self._router.send(b"nobody", _MORE)

    def _connect(self, address: str) -> _Remote:
        """Opens a separate connection even if a dead peer had this address, since the old one may be unusable.

        ZeroMQ closes all connections with the same endpoint string together, so the port gets leading zeros.
        """
        host, _, port = address.rpartition(":")
        while any(remote.endpoint == f"tcp://{host}:{port}" for remote in self._remote.values()):
            port = f"0{port}"
        endpoint = f"tcp://{host}:{port}"
        self._router.set(zmq.CONNECT_ROUTING_ID, route := next(self._routes))
        self._router.connect(endpoint)
        return _Remote(endpoint, route)
