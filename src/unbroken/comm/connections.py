"""A worker's connections to and from its peers: over TCP between hosts, and over Unix sockets within one.

Whoever sends a record writes it to the socket at once, and records wait in the receiver's kernel until the worker asks
for them. So the usual message wakes no thread at either end. A background thread does the chores that cannot wait:
handshakes, and records that do not fit into the kernel's buffers. journal/packets.md has what each choice here gained.

Each peer has its own unbounded queue, so a frozen peer does not delay messages to the others. A broken connection is
dialled again, and the queue is kept. But what had left the queue may be lost, and nobody here is told.
"""

import math
import os
import select
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from unbroken.comm.links import IncomingLink, OutgoingLink, Record
from unbroken.comm.messages import Flow, Path
from unbroken.comm.paths import flow_of, has_unsent_bytes, path_of
from unbroken.comm.shared_buffers import Sender
from unbroken.comm.sockets import Network
from unbroken.comm.strangers import Strangers
from unbroken.comm.streams import Streams

_COPIED_BYTES = 1 << 20
"""A shorter frame is copied if it has to wait, so that it does not keep a larger tensor alive."""
_LARGE_BYTES = 2 << 20
"""A link that has carried so long a frame within the last deadline is read in the background, or it would stall."""
_SHARED_BYTES = 24 << 20
"""The most memory that a worker's shared buffers take together, however many peers it has on its host."""
_REDIAL_SECONDS, _LONGEST_REDIAL = 0.1, 0.2
"""The pause between two dials doubles with each that is refused, up to so many deadlines. That peer has likely died."""
_CONNECT, _SLOW_HANDSHAKE = 0.25, 0.1
"""Deadlines after which a dial is repeated, and after which it `is_stuck`. After a cut, TCP would wait for seconds."""
_CHORES_PER_TURN = 16


@dataclass
class _Peer:
    address: str
    """HOST:PORT, or the path of a Unix socket."""
    is_remote: bool
    queue: deque[Record] = field(default_factory=deque)
    link: OutgoingLink | None = None
    dialled_at: float = -math.inf
    pause: float = _REDIAL_SECONDS


class _Chores:
    """The sockets that the background thread waits for, each with what to do when it is ready."""

    def __init__(self) -> None:
        self.poller = select.epoll()
        self._watched: dict[int, tuple[int, Callable[[int], None]]] = {}

    def watch(self, line: socket.socket, events: int, action: Callable[[int], None]) -> None:
        """`action` gets the events that have occurred."""
        if (before := self._watched.get(line.fileno())) is None:
            self.poller.register(line, events)
        elif before[0] != events:
            self.poller.modify(line, events)
        self._watched[line.fileno()] = events, action

    def forget(self, line: socket.socket) -> None:
        if self._watched.pop(line.fileno(), None):
            self.poller.unregister(line)

    def run(self) -> None:
        for descriptor, events in self.poller.poll(0, _CHORES_PER_TURN):
            if descriptor in self._watched:
                self._watched[descriptor][1](events)


class PeerConnections:
    """Not thread-safe."""

    def __init__(self, network: Network, me: str, deadline: float) -> None:
        self._network, self._streams, self._deadline = network, Streams(network.settings), deadline
        self._peers: dict[str, _Peer] = {}
        self._shared: dict[str, Sender] = {}
        self._incoming: dict[int, IncomingLink] = {}
        self._large_at: dict[int, float] = {}
        """Both by the socket's descriptor. The second has when a link last carried a large frame."""
        self._strangers = Strangers(self._drop)
        self._records: list[Record] = []
        self._chores = _Chores()
        self.chores, self.arrivals = self._chores.poller, select.epoll()
        """The one is readable when `do_chores` is due, and the other while `receive` has something to read."""
        listener, self.address = self._streams.listen()
        self.introduction = b""
        """What this worker's links to other hosts begin with. See `senders_in_mid_record`."""
        self._listeners = list(filter(None, [listener, self._streams.listen_nearby(me)]))
        self._listen()

    def __contains__(self, peer: str) -> bool:
        return peer in self._peers

    @property
    def is_closed(self) -> bool:
        return not self._listeners

    def is_remote(self, peer: str) -> bool:
        """Whether there is a connection to the peer, and it leads to another host."""
        return (known := self._peers.get(peer)) is not None and known.is_remote

    def is_sending(self, name: str) -> bool:
        """Whether records are queued for a connection that works."""
        peer = self._peers[name]
        return bool(peer.queue and peer.link and peer.link.is_open and peer.is_remote)

    def is_stuck(self, name: str) -> bool:
        """Whether the peer should have answered the dial by now."""
        link = self._peers[name].link
        return bool(link and not link.is_open and time.monotonic() - link.opened_at > _SLOW_HANDSHAKE * self._deadline)

    def path(self, name: str) -> Path | None:
        """None unless a connection to the peer is open, and leads to another host."""
        return path_of(line) if (line := self._remote_line(name)) else None

    def flow(self, name: str) -> Flow | None:
        """Likewise."""
        return flow_of(line) if (line := self._remote_line(name)) else None

    def backlogged(self) -> list[str]:
        """The remote peers for which the kernel has bytes that it cannot send yet."""
        return [name for name in self._peers if (line := self._remote_line(name)) and has_unsent_bytes(line)]

    def _remote_line(self, name: str) -> socket.socket | None:
        link = self._peers[name].link if self.is_remote(name) else None
        return link.line if link and link.is_open else None

    def dial(self, name: str, address: str) -> None:
        """Connects to the peer. Does nothing if there is a connection already."""
        if name in self._peers:
            return
        folder = self._network.folder
        if os.path.lexists(f"{folder}/{name}") and "/" not in name and os.path.isdir(folder):
            peer = self._peers[name] = _Peer(f"{folder}/{name}", is_remote=False)
            with suppress(OSError):
                self._shared[name] = Sender(folder, name)
        else:
            peer = self._peers[name] = _Peer(address, is_remote=True)
        self._open(peer)

    def share(self, name: str, record: Record) -> bool:
        """Sends a record through shared memory, if it can. That may overtake earlier records."""
        if name not in self._shared:
            return False
        growth = max(_SHARED_BYTES - sum(sender.touched for sender in self._shared.values()), 0)
        return self._shared[name].send(record.header, record.frame if len(record.frame) else None, growth)

    def send(self, name: str, *records: Record) -> None:
        """Never blocks. Long frames are borrowed until they have been sent."""
        peer = self._peers[name]
        was_idle = not peer.queue
        peer.queue += records
        if peer.link is None:
            self._open(peer)
        elif was_idle:
            self._advance(peer)
        for place in range(-min(len(records), len(peer.queue)), 0):
            if len((record := peer.queue[place]).frame) < _COPIED_BYTES:
                peer.queue[place] = Record(record.header, bytes(record.frame))

    def hang_up(self, name: str) -> None:
        """Closes the connection. Queued records are lost, and those on their way may arrive after later ones."""
        if peer := self._peers.pop(name, None):
            self._close_link(peer)
        if sender := self._shared.pop(name, None):
            sender.close()

    def receive(self) -> list[Record]:
        """Some of the records that have arrived, in each connection's order."""
        for descriptor, _ in self.arrivals.poll(0, len(self._incoming) + 1):
            self._read(self._incoming[descriptor])
        records, self._records = self._records, []
        return records

    def senders_in_mid_record(self) -> list[bytes]:
        """The introductions of the links on which an unfinished record has grown since the last call."""
        introductions = []
        for link in [link for link in self._incoming.values() if link.is_within_record]:
            self._read(link)  # The socket counts as readable only when much more has arrived.
            if link.has_advanced and link.introduction:
                introductions.append(link.introduction)
            link.has_advanced = False
        return introductions

    def do_chores(self) -> None:
        """Call `receive` afterwards."""
        self._chores.run()

    def tend(self) -> None:
        """Ends handshakes that take too long, and dials again where that is due. Call it often."""
        now, handshake = time.monotonic(), self._streams.timeouts.handshake
        for incoming in list(self._incoming.values()):
            if not incoming.is_trusted and now - incoming.opened_at > handshake:
                self._drop(incoming)
        for peer in self._peers.values():
            if (link := peer.link) and not link.is_open:
                patience = _CONNECT * self._deadline if link.is_connecting else handshake
                if now - link.opened_at > patience:
                    self._close_link(peer)
            if peer.link is None and peer.queue:
                self._open(peer)
        self._listen()

    def close(self) -> None:
        for name in list(self._peers):
            self.hang_up(name)
        for link in list(self._incoming.values()):
            self._drop(link)
        while self._listeners:
            self._chores.forget(listener := self._listeners.pop())
            listener.close()

    # Sending.

    def _open(self, peer: _Peer) -> None:
        """Does nothing while the host's name is being looked up, or if the address is invalid."""
        if time.monotonic() - peer.dialled_at < peer.pause:
            return
        if address := self._network.names.numeric(peer.address) if peer.is_remote else peer.address:
            peer.dialled_at = time.monotonic()
            with suppress(OSError):
                line = self._streams.dial(address) if peer.is_remote else self._streams.dial_nearby(address)
                peer.link = OutgoingLink(line, self._secret_for(line), self.introduction)
                self._chores.watch(line, select.EPOLLOUT, partial(self._advance, peer))

    def _advance(self, peer: _Peer, events: int = 0) -> None:
        if (link := peer.link) is None:
            return
        try:
            if events & ~select.EPOLLOUT:
                link.read()
            awaited = select.EPOLLIN | (select.EPOLLOUT if link.write(peer.queue) else 0)
        except OSError:
            longer = min(2 * peer.pause, _LONGEST_REDIAL * self._deadline)
            peer.pause = _REDIAL_SECONDS if link.is_open else max(longer, _REDIAL_SECONDS)
            self._close_link(peer)
        else:
            self._chores.watch(link.line, awaited, partial(self._advance, peer))

    def _close_link(self, peer: _Peer) -> None:
        if peer.link:
            self._chores.forget(peer.link.line)
            peer.link.line.close()
            peer.link = None

    # Receiving.

    def _listen(self) -> None:
        for listener in self._listeners:
            self._chores.watch(listener, select.EPOLLIN, partial(self._accept, listener))

    def _accept(self, listener: socket.socket, events: int) -> None:
        try:
            line = self._streams.accept(listener)
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # There is no descriptor left. `tend` tries again.
            self._chores.forget(listener)
            return
        link = self._incoming[line.fileno()] = IncomingLink(line, self._secret_for(line))
        self.arrivals.register(line, select.EPOLLIN)
        self._strangers.add(link)
        self._read(link)

    def _read(self, link: IncomingLink, events: int = 0) -> None:
        descriptor, before, now = link.line.fileno(), len(self._records), time.monotonic()
        try:
            link.read(self._records)
        except OSError:
            self._drop(link)
            return
        if link.is_trusted:
            self._strangers.discard(link)
        if any(len(record.frame) >= _LARGE_BYTES for record in self._records[before:]):
            self._large_at[descriptor] = now
        is_busy = now - self._large_at.get(descriptor, -math.inf) < self._deadline
        if is_busy or link.is_within_record or not link.is_trusted:
            self._chores.watch(link.line, select.EPOLLIN, partial(self._read, link))
        else:
            self._chores.forget(link.line)

    def _drop(self, link: IncomingLink) -> None:
        del self._incoming[link.line.fileno()]
        self._strangers.discard(link)
        self._large_at.pop(link.line.fileno(), None)
        self._chores.forget(link.line)
        self.arrivals.unregister(link.line)
        link.line.close()

    def _secret_for(self, line: socket.socket) -> bytes | None:
        """A Unix socket is protected by its folder's permissions."""
        return None if line.family == socket.AF_UNIX else self._network.keys.link_secret
