"""Activations and their gradients through torch.distributed's send and receive.

The sender starts its sends, and then gives the transport a header with the key and the shapes. The receiver starts
matching receives in the order of the headers. So no tags are needed, and no receive waits for a send that has not
begun. A finished message is put in the transport, where the training thread waits for it as for any other.

Two workers form a link when one first has a tensor for the other, and keep it until the generation ends. One thread
waits for the receives. journal/activations-on-gloo.md compares the alternatives.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from queue import SimpleQueue

import msgspec
import torch
from torch import Tensor

from unbroken.comm import frames
from unbroken.comm.distributed.gloo_link import Endpoint, Link
from unbroken.comm.system import REAL_SYSTEM
from unbroken.comm.transport import Abandoned, Key, Message, Transport
from unbroken.numerics.tensors import Tensors, dense

_KIND = "p2p"
_ACK_DELAY = 1.0
"""Seconds that an acknowledgement waits for a header to carry it. Until it arrives, the sender keeps the tensors."""


class _Hello(msgspec.Struct, tag=True, array_like=True):
    """An entry of a link's rendezvous store, with the address of the sender's end."""

    key: str
    value: bytes


class _Header(msgspec.Struct, tag=True, array_like=True):
    received: int
    """How many messages have arrived whole in the other direction."""
    key: Key | None = None
    """None if this is only an acknowledgement."""
    forms: frames.Forms = ()


_NOTES = msgspec.msgpack.Decoder(_Hello | _Header)


class PointToPoint:
    """A worker has one. Until `open`, and after `close`, `send` goes over the transport."""

    def __init__(self, transport: Transport, timeout: float) -> None:
        """`timeout` is the seconds after which connecting a link, or one transfer, counts as failed."""
        self._transport, self._timeout = transport, timeout
        self._links: _Links | None = None
        self._early: list[tuple[int, str, _Hello | _Header]] = []
        """Headers from peers that opened a generation before this worker did."""
        self._lock = threading.Lock()
        transport.subscribe(_KIND, self._hear)

    def open(self, generation: int, device: torch.device) -> None:
        """Call it after `Transport.connect`. It waits for no peer."""
        self.close()
        links = _Links(self._transport, generation, device, self._timeout)
        with self._lock:
            self._links, early, self._early = links, self._early, []
        for _, peer, note in (message for message in early if message[0] == generation):
            links.hear(peer, note)

    def close(self) -> None:
        """Abandons all transfers, and frees everything in the background."""
        links, self._links = self._links, None
        if links:
            links.close()

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = ()) -> None:
        """Like `Transport.send`, but messages can overtake those that it sends."""
        if self._links is None or peer == self._transport.me:
            self._transport.send(generation, peer, key, tensors)
        else:
            self._transport.check(generation)
            self._links.send(peer, key, tensors)

    def tick(self) -> str:
        """For the network thread. Returns why a link of the present generation has failed, if one has."""
        links = self._links
        return links.tick() if links and links.generation == self._transport.generation else ""

    def _hear(self, generation: int, peer: str, _: Key, message: Message) -> None:
        with suppress(msgspec.DecodeError):
            note = _NOTES.decode(message.note)
            with self._lock:
                if (links := self._links) is None or links.generation != generation:
                    self._early = [*(old for old in self._early if old[0] == generation), (generation, peer, note)]
                    return
            links.hear(peer, note)


@dataclass
class _Neighbour:
    name: str
    link: Link
    backlog: deque[Callable[[], None]] | None = field(default_factory=deque)
    """The sends and receives that wait for the link to connect, in order. None once it has."""
    connect_by: float = math.inf
    received: int = 0
    acknowledge_by: float = math.inf


class _Links:
    """The links of one generation. The transport calls in under its lock, so it is never called under `_lock`."""

    def __init__(self, transport: Transport, generation: int, device: torch.device, timeout: float) -> None:
        self.generation = generation
        self._transport, self._device, self._timeout = transport, device, timeout
        self._lock = threading.Lock()
        self._peers: dict[str, _Neighbour] = {}
        self._endpoint: Endpoint | None = None
        """None once closed."""
        self._failure = ""
        self._receives: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        """A call for each receive under way, which waits for it."""
        with self._reporting("its peers"):
            self._endpoint = Endpoint(transport.address.rpartition(":")[0])
            REAL_SYSTEM.start("p2p", self._serve)

    def send(self, name: str, key: Key, tensors: Tensors) -> None:
        packed = tuple(None if t is None else dense(t).requires_grad_(t.requires_grad) for t in tensors)
        if name not in self._peers and all(tensor is None for tensor in packed):
            self._transport.send(self.generation, name, key, packed)  # It is not worth a link.
            return
        with self._reporting(name):
            if peer := self._link_to(name):
                self._once_connected(peer, partial(self._start_send, peer, key, packed))

    def hear(self, name: str, note: _Hello | _Header) -> None:
        with self._reporting(name):
            if (peer := self._link_to(name)) is None:
                return
            if isinstance(note, _Hello):
                peer.connect_by = time.monotonic() + self._timeout
                peer.link.learn(note.key, note.value)
                return
            peer.link.release(note.received)
            if note.key is not None:
                self._once_connected(peer, partial(self._start_receive, peer, note.key, note.forms))

    def tick(self) -> str:
        now = time.monotonic()
        for peer in list(self._peers.values()):
            if now > peer.connect_by:
                self._fail(peer.name, f"no connection after {self._timeout:g} s. Does a firewall block Gloo's ports?")
            if now > peer.acknowledge_by:
                self._send_header(peer)
            with self._reporting(peer.name):
                peer.link.check_connections()
        return self._failure

    def close(self) -> None:
        with self._lock:
            peers, self._peers, self._endpoint = self._peers.values(), {}, None
            for peer in peers:
                peer.backlog = None  # Its calls refer to the peer.
        for peer in peers:
            peer.link.close()
        self._receives.put(None)

    # These run on any thread, and do not block.

    def _link_to(self, name: str) -> _Neighbour | None:
        """Begins a link, unless there is one. It is harmless if both ends begin at once."""
        with self._lock:
            if name in self._peers or self._endpoint is None:
                return self._peers.get(name)
            self._endpoint.listen(True)
            rank = int(self._transport.me > name)
            link = Link(self._endpoint, rank, lambda *entry: self._tell(name, _Hello(*entry)), self._timeout)
            peer = self._peers[name] = _Neighbour(name, link)
        link.formed().add_done_callback(partial(self._formed, name))
        return peer

    def _once_connected(self, peer: _Neighbour, start: Callable[[], None]) -> None:
        with self._lock:
            if peer.backlog is not None:
                peer.backlog.append(start)
                return
        start()

    def _start_send(self, peer: _Neighbour, key: Key, tensors: Tensors) -> None:
        peer.link.send([block.to(Endpoint.device) for block in _bytes_of(tensors)])
        self._send_header(peer, key, frames.describe(tensors))

    def _start_receive(self, peer: _Neighbour, key: Key, forms: frames.Forms) -> None:
        tensors = frames.allocate(forms, Endpoint.device)
        peer.link.receive(_bytes_of(tensors))
        self._receives.put(partial(self._finish_receive, peer, key, forms, tensors))

    def _send_header(self, peer: _Neighbour, key: Key | None = None, forms: frames.Forms = ()) -> None:
        peer.acknowledge_by = math.inf
        self._tell(peer.name, _Header(peer.received, key, forms))

    def _tell(self, name: str, note: _Hello | _Header) -> None:
        with suppress(Abandoned):
            self._transport.send(self.generation, name, (_KIND,), note=msgspec.msgpack.encode(note))

    def _formed(self, name: str, outcome: Future[None]) -> None:
        if (peer := self._peers.get(name)) is None:
            return
        peer.connect_by = math.inf
        if error := outcome.exception():
            self._fail(peer.name, error)
            return
        with self._reporting(peer.name):
            while start := self._next_in_backlog(peer):
                start()

    def _next_in_backlog(self, peer: _Neighbour) -> Callable[[], None] | None:
        with self._lock:
            if peer.backlog:
                return peer.backlog.popleft()
            if self._endpoint and all(other is peer or other.backlog is None for other in self._peers.values()):
                self._endpoint.listen(False)
            peer.backlog = None  # Only now, so that no link is in use while the port is open for it.
            return None

    @contextmanager
    def _reporting(self, name: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._fail(name, error)

    def _fail(self, name: str, error: object) -> None:
        """Records a failure for `tick` to report. Training goes on with the inputs that it has, until a quiesce."""
        self._failure = self._failure or f"The torch.distributed link to {name} failed: {error}"

    # These run on the receiving thread.

    def _serve(self) -> None:
        while finish := self._receives.get():
            finish()
            del finish  # It holds the tensors.
        self._receives = SimpleQueue()  # Drops any receive that began during `close`.

    def _finish_receive(self, peer: _Neighbour, key: Key, forms: frames.Forms, tensors: Tensors) -> None:
        with self._reporting(peer.name):
            peer.link.wait()
            peer.received += 1
            peer.acknowledge_by = min(peer.acknowledge_by, time.monotonic() + _ACK_DELAY)
            self._transport.send(self.generation, self._transport.me, key, frames.placed(forms, tensors, self._device))


def _bytes_of(tensors: Tensors) -> list[Tensor]:
    """Views of dense tensors' memory. Every backend can send bytes, whatever types it knows."""
    present = [tensor.detach() for tensor in tensors if tensor is not None and tensor.numel()]
    return [tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8) for tensor in present]
