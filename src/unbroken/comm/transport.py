"""Messages with tensors between workers, and the pings that tell whether a peer is still reachable.

A message has a key, by which its receiver waits for it, and belongs to one generation. When a new one begins, all
messages are dropped and every wait raises `Abandoned`. That is how a worker stops waiting for a dead peer.

The training thread sends, and receives between its passes, so that no message makes it give up the GIL. The network
thread pings, and receives at each of its ticks. A broken connection can lose messages silently, so they are numbered,
and a ping says how many were sent. Any message shows that its sender is alive, so only idle connections are pinged.

All workers have the same keys, so a connection does not show who is at its other end: a port may have been forwarded
wrongly, or taken over from a dead worker. Each ping and piece therefore names its receiver.
"""

import math
import os
import select
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import msgspec
import torch

from unbroken.comm import frames
from unbroken.comm.connections import PeerConnections
from unbroken.comm.gpu_messages import RECEIPT, GpuMessages
from unbroken.comm.link_meter import LinkMeter
from unbroken.comm.links import Record
from unbroken.comm.messages import Flow, Path, SpeedTest, SpeedTestResult
from unbroken.comm.shared_buffers import Receiver
from unbroken.comm.sockets import Codec, Network, encode
from unbroken.comm.system import REAL_SYSTEM
from unbroken.device.interface import OutboxCopy, default_device
from unbroken.device.shared_memory import Loan, Place
from unbroken.numerics.tensors import Tensors

T = TypeVar("T")
Key = tuple[int | str, ...]

_MAX_SOURCES = 4
_CPU = torch.device("cpu")
_INTRODUCTIONS = Codec[tuple[str, str]](tuple[str, str])  # A worker's name and address.
# Durations, as multiples of --deadline.
_UNHEARD = 0.6
"""A peer that has been silent for this long is reported to the coordinator."""
_MISSED = 0.3
"""From this long on, reports say for how long, so that neither a new layout nor a failover delays the eviction."""
_PINGS = 0.05
"""The time between two rounds of pings. A large run has them at least twice as far apart."""
_BURSTS = 0.1
"""Healthy peers are all pinged in the same rounds, this far apart. A ping in a burst costs a sixth of a lone one."""
_FEW_PEERS = 8
"""With more peers on other hosts, bursts are twice as far apart. Pings to twenty took 2% of a core."""
_LONGEST_GAP = 1.1
"""A watched peer is sent something within so many bursts. A call that holds the GIL may take the rest of `_UNHEARD`."""
_IDLE = 4
"""A connection that has been unused for this long is closed."""
_FIRST_CONTACT = 0.1
"""In a large run, the extra time for a new connection's handshake. The deadline leaves room for no more."""
_LONGEST_SLEEP = 0.2
"""A waiting training thread wakes up this often, which shows that it has not stalled."""
_OVERDUE = 0.05
"""Training waits for the network thread if a round of pings is this late."""


class Abandoned(BaseException):
    """The generation has ended. Not an Exception, so that no handler in the user's code swallows it."""


class _Ping(msgspec.Struct, tag=True, array_like=True):
    """`sent` counts the sender's pieces to this peer. `answer_to` is its address, or empty if this is an answer."""

    sender: str
    receiver: str
    generation: int
    sent: int
    answer_to: str


class _Piece(msgspec.Struct, tag=True, array_like=True):
    """The header of one frame of a message."""

    sender: str
    receiver: str
    generation: int
    sent: int
    key: Key
    forms: frames.Forms | None
    """The tensors' shapes and types. Only a message's last piece has these, and the note."""
    note: bytes


class _Parcel(msgspec.Struct, tag=True, array_like=True):
    """Bytes that belong to no generation. Nobody is told if they are lost."""

    sender: str
    receiver: str
    data: bytes


class _Letter(msgspec.Struct, tag=True, array_like=True):
    """The header of a message for a subscriber that, like a parcel, belongs to no generation. It has one frame."""

    sender: str
    receiver: str
    key: Key
    forms: frames.Forms
    note: bytes


_Head = _Ping | _Piece | _Parcel | _Letter


@dataclass(frozen=True)
class Message:
    tensors: Tensors
    note: bytes
    """Any further data, encoded by the sender."""
    loan: Loan | None = None
    """In place of tensors, if the message is from `Transport.lend`."""


class Transport:
    def __init__(self, network: Network, me: str, deadline: float) -> None:
        self.me = me
        self._connections = PeerConnections(network, me, deadline)
        self.address = self._connections.address
        self._connections.introduction = encode((me, self.address))
        self._meter = LinkMeter(self._connections, deadline)
        self._shared: Receiver | None = None
        with suppress(OSError):  # The path may be too long.
            self._shared = Receiver(network.folder, me) if network.folder else None
        self._early: dict[tuple[str, int], tuple[_Piece, list[Any]]] = {}
        """By sender and number: pieces from shared memory that have overtaken earlier ones sent through a socket."""
        self._ahead: dict[tuple[str, int], tuple[_Piece, list[Any]]] = {}
        """Likewise, pieces of the next generation, from peers that have had its command sooner."""
        self.generation = 0
        self.checks = 0
        """Counts the calls of `check`. Every wait of the training thread makes them."""
        self.lost_from = ""
        """A peer from which a message of this generation was lost."""
        self.timeout_scale = 1.0
        """More than 1 in a large run: see comm/timings.py."""
        self.take_parcel: Callable[[str, bytes], None] = lambda sender, data: None
        """Is called on either thread, with the lock held."""
        self._deadline = deadline
        self._codec = Codec[_Head](_Head)
        self._lock = threading.RLock()
        """Guards all fields, and the sockets."""
        self.right_of_way = threading.Lock()
        """Held by the network thread while it has work. No new dial or handshake then gets ahead of its heartbeat."""
        self._wake_fd, self._asleep, self._epoll = os.eventfd(0), False, select.epoll()
        for source in (self._wake_fd, self._connections.arrivals, self._shared):
            if source is not None:
                self._epoll.register(source, select.EPOLLIN)
        self._now = 0.0
        self._heartbeat_began = self._heartbeat_sent = math.inf
        """When the network thread began its latest heartbeat, and the latest that it has finished."""
        self._messages: dict[Key, Callable[[torch.device], Message]] = {}
        self._subscribers: dict[int | str, Callable[[int, str, Key, Message], None]] = {}
        self._pieces: dict[str, list[Any]] = {}
        self._sent: Counter[str] = Counter()
        self._received: Counter[str] = Counter()
        self.addresses: Mapping[str, str] = {}
        self._heard: dict[str, float] = {}
        self._watched: set[str] = set()
        self._connected_at = -math.inf
        self._presumed: set[str] = set()
        """Watched peers that count as reachable only because they have just begun to be watched."""
        self._probed: Mapping[str, str] = {}
        self._used: dict[str, float] = {}
        self._last_sent: dict[str, float] = {}
        """When each peer was last sent a message of any kind, on its present connection."""
        self._gpu = GpuMessages(me, self._send_unless_ended) if default_device().runs_ahead else None
        if gpu := self._gpu:
            self.subscribe(RECEIPT, lambda _, sender, key, message: gpu.take_receipt(key, message.note))
        network.on_close.callback(self._close)
        self.chores_thread = REAL_SYSTEM.start("links", self._do_chores)

    # For the training thread.

    @property
    def watched(self) -> set[str]:
        return self._watched

    def connect(self, generation: int, addresses: Mapping[str, str], peers: Iterable[str]) -> None:
        """Connects to the peers that this generation depends on, and watches them for silence."""
        watched, graces = set(peers) - {self.me}, {}
        for peer in watched:
            self._give_way()
            with self._lock:
                self.check(generation)
                graces[peer] = self._grace(peer)
                self._disconnect_if_stale(peer)
                self._connect(peer, addresses[peer])
        with self._lock:
            self.check(generation)
            for peer, grace in graces.items():
                # A new peer's silence counts from now. A known peer's goes on counting.
                heard = self._heard.get(peer, self._now)
                self._heard[peer] = heard if peer in self._watched else max(heard, self._now + grace)
            self.addresses, self._watched, self._probed = addresses, watched, {}
            self._presumed, self._connected_at = set(watched), self._now
            if self._gpu:
                self._gpu.forget(generation)

    def watch(self, generation: int, peers: Iterable[str]) -> None:
        """Changes the watched peers between two steps of one generation."""
        with self._lock:
            self.check(generation)
            watched = set(peers) - {self.me}
            for peer in watched - self._watched:
                self._heard[peer] = self._now + self._grace(peer)
                self._presumed.add(peer)
            self._watched = watched

    def subscribe(self, kind: str, take: Callable[[int, str, Key, Message], None]) -> None:
        """Has `take` called, on either thread, for each message whose key starts with `kind`.

        Its arguments are the generation, the sender, the key and the message.
        """
        self._subscribers[kind] = take

    def introduce(self, peer: str, address: str) -> None:
        """Adds the address of a peer that is sent messages, but is not watched."""
        with self._lock:
            self.addresses = {**self.addresses, peer: address}
            if self.is_remote(peer):
                self._disconnect_if_stale(peer)

    def check(self, generation: int) -> None:
        """Raises `Abandoned` if that generation has ended."""
        self.checks += 1
        if generation != self.generation:
            raise Abandoned

    def is_remote(self, peer: str) -> bool:
        return self._connections.is_remote(peer)

    def paths(self, sites: Mapping[str, str]) -> dict[str, Path]:
        """For `Vote.paths`. `sites` has the site of each peer that is in another one."""
        with self._lock:
            found = [(site, path) for peer, site in sites.items() if (path := self._connections.path(peer))]
        return dict(sorted(found, key=lambda pair: pair[1].sent))

    def held_flows(self) -> dict[str, Flow]:
        """For `Vote.held_flows`."""
        with self._lock:
            return self._meter.held_flows(self._watched, time.monotonic())

    @property
    def heartbeat_overdue_at(self) -> float:
        return self._heartbeat_sent + self.ping_seconds + _OVERDUE * self._deadline

    def yield_to_heartbeat(self) -> None:
        """Waits until an overdue heartbeat is sent. A series of calls that hold the GIL can starve its thread."""
        while time.monotonic() > self.heartbeat_overdue_at:
            time.sleep(0.001)
            self._give_way()

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = (), note: bytes = b"") -> None:
        """Never blocks. The tensors are borrowed until the peer has them, so never pass a layer's own memory."""
        if peer == self.me:
            return self._deliver(generation, key, lambda _: Message(tensors, note))
        if self._gpu and not all(tensor is None or tensor.is_cpu for tensor in tensors):
            self.check(generation)
            return self._gpu.send(generation, peer, key, tensors, note)
        return self._send(generation, peer, key, tensors, note, None)

    def _send_unless_ended(self, *arguments: Any) -> None:
        with suppress(Abandoned):  # The training thread learns that from its next wait.
            self._send(*arguments)

    def _send(
        self, generation: int, peer: str, key: Key, tensors: Tensors, note: bytes, lent: OutboxCopy | None
    ) -> None:
        # Only a step's messages, whose keys start with a number, are bit-packed. A copy of a snapshot may not fit.
        forms, data = frames.pack(tensors, isinstance(next(iter(key), ""), int) and self.is_remote(peer), lent)
        # One frame per piece, so that a slow transfer does not look like silence.
        *earlier, last = data or [b""]
        with self._lock:
            self.check(generation)
            pieces = [self._next_piece(peer, key, frame) for frame in earlier]
            pieces.append(self._next_piece(peer, key, last, forms, note))
            self._connect(peer, self.addresses[peer])
            if unshared := [piece for piece in pieces if not self._connections.share(peer, piece)]:
                self._connections.send(peer, *unshared)
            self._last_sent[peer] = self._now

    def lend(self, generation: int, peer: str, key: Key, place: Place, note: bytes) -> bool:
        """Lets a peer on this host read bytes where they lie. False if it cannot, and then nothing has been sent."""
        with self._lock:
            self.check(generation)
            self._connect(peer, self.addresses[peer])
            if self._connections.share(peer, self._next_piece(peer, key, place, (), note)):
                self._last_sent[peer] = self._now
                return True
            self._sent[peer] -= 1
            return False

    def __contains__(self, key: object) -> bool:
        return key in self._messages

    def __iter__(self) -> Iterator[Key]:
        """The keys of the messages that have arrived, and have not been taken."""
        return iter(list(self._messages))

    def wait(self, generation: int, ready: Callable[[], T | None], every_ms: int | None = None) -> T:
        """Calls `ready` whenever a message arrives, and also `every_ms`, until it returns something other than None."""
        seconds = min(every_ms / 1000 if every_ms else 1.0, _LONGEST_SLEEP * self._deadline)
        while True:
            with self._lock:
                self._asleep = False
                self._collect()
                self.check(generation)
                if (answer := ready()) is not None:
                    return answer
                self._asleep = True
            if self._wake_fd in dict(self._epoll.poll(seconds, _MAX_SOURCES)):
                os.eventfd_read(self._wake_fd)

    def take(self, generation: int, key: Key, device: torch.device) -> Message:
        """Waits for the message with this key, and returns it with its tensors on `device`."""
        with self._lock:
            self.check(generation)
            arrived = self._messages.pop(key, None)
        try:
            return (arrived or self.wait(generation, lambda: self._messages.pop(key, None)))(device)
        except frames.NotBorrowed:  # The sender sends it again, or its death ends the generation.
            return self.take(generation, key, device)

    # For any thread.

    def send_parcel(self, peer: str, address: str, data: bytes) -> None:
        with self._lock:
            self._connect(peer, address)
            self._connections.send(peer, Record(encode(_Parcel(self.me, peer, data))))

    def send_letter(self, peer: str, address: str, key: Key, tensors: Tensors = (), note: bytes = b"") -> None:
        """Reaches a subscriber in any generation, or with no place in a layout. Nobody is told if it is lost."""
        forms, data = frames.pack(tensors)
        with self._lock:
            self._connect(peer, address)
            self._connections.send(peer, Record(encode(_Letter(self.me, peer, key, forms, note)), *data))

    # For the network thread.

    @property
    def ping_seconds(self) -> float:
        return _PINGS * self._deadline * (max(self.timeout_scale, 2) if self.timeout_scale > 1 else 1)

    @property
    def burst_seconds(self) -> float:
        return _BURSTS * self._deadline * (2 if sum(map(self.is_remote, self._watched)) > _FEW_PEERS else 1)

    def begin(self, generation: int) -> None:
        """Drops the messages of earlier generations, and makes the training thread abandon its wait."""
        if generation != self.generation:
            with self._lock:
                self._early = self._ahead if generation == self.generation + 1 else {}
                self.generation, self.lost_from, self._ahead = generation, "", {}
                for records in (self._messages, self._pieces, self._sent, self._received):
                    records.clear()
                for sender in {sender for sender, _ in self._early}:
                    self._handle_early(sender)
                self._wake()

    def receive(self, now: float) -> None:
        self._now, self._heartbeat_sent = now, self._heartbeat_began
        with self._lock:
            self._connections.do_chores()  # After a freeze, before any handshake is found to be overdue.
            # On a slow network one record can take many deadlines, and the sender's pings wait behind it.
            for introduction in filter(None, map(_INTRODUCTIONS.decode, self._connections.senders_in_mid_record())):
                self._hear(*introduction)
            self._collect()
            self._connections.tend()
            self._meter.tend(now)

    def test_speed(self, test: SpeedTest) -> None:
        """The filler goes with pings of no generation, whose frames the receivers drop."""
        headers = {peer: encode(_Ping(self.me, peer, -1, 0, answer_to="")) for peer in test.peers}
        with self._lock:
            self._meter.start(test, headers, self._now)

    @property
    def stuck_flows(self) -> dict[str, Flow]:
        return self._meter.stuck_flows

    @property
    def speed_test(self) -> SpeedTestResult | None:
        return self._meter.result

    def probe(self, peers: Mapping[str, str]) -> None:
        """Has these peers pinged too. `reached` says which of them respond."""
        self._probed = peers

    def ping(self, next_burst_in: float = 0.0) -> None:
        """Sends the pings that can wait neither for the next round nor the next burst, and closes idle connections."""
        self._heartbeat_began = time.monotonic()
        with self._lock:
            targets = {peer: self.addresses[peer] for peer in self._watched} | dict(self._probed)
            sent_lately = self._now + max(self.ping_seconds, next_burst_in) - _LONGEST_GAP * self.burst_seconds
            for peer, address in targets.items():
                if self._needs_ping(peer, sent_lately):
                    self._ping(peer, address, answer_to=self.address)
            self._heard = {
                peer: heard for peer, heard in self._heard.items() if peer in targets or peer in self._connections
            }
            for peer, used in list(self._used.items()):
                if self._connections.is_sending(peer):
                    self._used[peer] = self._now
                elif self._now - used > _IDLE * self._deadline and peer not in targets:
                    self._disconnect(peer)

    def unreachable(self) -> tuple[str, ...]:
        """The watched peers that have been silent for too long. A new layout gives each half of that time again."""
        with self._lock:
            if self._now - self._connected_at < _UNHEARD / 2 * self._deadline:
                return ()
            return tuple(sorted(peer for peer in self._watched if not self._heard_within(peer, _UNHEARD)))

    def silences(self) -> dict[str, float]:
        """For `Report.peer_silences`."""
        with self._lock:
            missed = (peer for peer in self._watched if not self._heard_within(peer, _MISSED))
            return {peer: self._now - self._heard[peer] for peer in missed}

    def reached(self) -> tuple[str, ...]:
        return tuple(peer for peer in self._probed if self._heard_within(peer, _UNHEARD / 2))

    def _needs_ping(self, peer: str, sent_lately: float) -> bool:
        """A peer that does not watch this worker only ever answers pings, so a silent peer is always pinged."""
        if peer in self._probed or peer in self._presumed or not self._heard_within(peer, _UNHEARD / 2):
            return True
        return self._last_sent.get(peer, -math.inf) < sent_lately

    def _grace(self, peer: str) -> float:
        return _FIRST_CONTACT * self._deadline if self.timeout_scale > 1 and peer not in self._connections else 0

    def _heard_within(self, peer: str, fraction: float) -> bool:
        return peer in self._heard and self._now - self._heard[peer] < fraction * self._deadline

    def _give_way(self) -> None:
        with self.right_of_way:
            pass

    def _do_chores(self) -> None:
        while not self._connections.is_closed:
            self._connections.chores.poll(maxevents=1)
            self._give_way()
            with self._lock:
                self._connections.do_chores()
                self._collect()

    def _close(self) -> None:
        with self._lock:
            self._connections.close()
            self._connections.chores.register(self._wake_fd, select.EPOLLOUT)  # It is writable, so the thread wakes.
        self.chores_thread.join()

    def _collect(self) -> None:
        records = self._connections.receive()
        # Shared memory is read second, so that it has everything that was sent before those records.
        for header, data in self._shared.receive() if self._shared else ():
            if isinstance(head := self._decode(header), _Piece):
                self._heard[head.sender] = self._now
                if head.generation == self.generation:
                    self._early[head.sender, head.sent] = head, data
                    self._handle_early(head.sender)
                self._keep_if_ahead(head, data)
        for header, frame in records:
            if isinstance(head := self._decode(header), _Parcel):
                self._heard[head.sender] = self._now
                self.take_parcel(head.sender, head.data)
            elif isinstance(head, _Letter):
                self._tell_subscriber(head, head.forms, [frame] if len(frame) else [])
            elif head:
                self._handle(head, [frame])
                self._handle_early(head.sender)
                self._keep_if_ahead(head, [frame])

    def _keep_if_ahead(self, head: _Ping | _Piece, data: list[Any]) -> None:
        if head.generation == self.generation + 1 and isinstance(head, _Piece):
            self._ahead[head.sender, head.sent] = head, data

    def _decode(self, header: Any) -> _Head | None:
        """None for junk, and for another worker's message. Its receiver then reports the sender as unreachable."""
        head = self._codec.decode(header)
        return head if head and head.receiver == self.me else None

    def _handle_early(self, sender: str) -> None:
        while self._early and (piece := self._early.pop((sender, self._received[sender] + 1), None)):
            self._handle(*piece)

    def _wake(self) -> None:
        if self._asleep:
            os.eventfd_write(self._wake_fd, 1)

    def _hear(self, sender: str, answer_to: str) -> None:
        """A sender that this worker does not watch gets no pings, so it is answered if it gives its address."""
        if answer_to and sender not in self._watched:
            if self.is_remote(sender):
                self._disconnect_if_stale(sender)
            self._ping(sender, answer_to, answer_to="")
        self._heard[sender] = self._now
        self._presumed.discard(sender)

    def _handle(self, head: _Ping | _Piece, data: list[Any]) -> None:
        self._hear(sender := head.sender, head.answer_to if isinstance(head, _Ping) else "")
        if head.generation != self.generation or self.lost_from:
            return
        self._received[sender] += isinstance(head, _Piece)
        if isinstance(head, _Ping) and head.sent < self._received[sender]:
            return  # An old ping, from a connection that has since been replaced.
        if head.sent != self._received[sender]:
            self.lost_from = sender
        elif isinstance(head, _Piece) and data and isinstance(loan := data[0], Loan):
            self._deliver(head.generation, head.key, lambda _: Message((), head.note, loan))
        elif isinstance(head, _Piece):
            self._pieces.setdefault(sender, []).extend(filter(len, data))
            if (forms := head.forms) is not None:
                whole, note = self._pieces.pop(sender), head.note
                if not self._tell_subscriber(head, forms, whole):
                    unpack = partial(self._gpu.unpack, head.generation, sender) if self._gpu else frames.unpack
                    self._deliver(head.generation, head.key, lambda on: Message(unpack(forms, whole, on), note))

    def _tell_subscriber(self, head: _Piece | _Letter, forms: frames.Forms, data: list[Any]) -> bool:
        """False if the message has none."""
        if take := self._subscribers.get(next(iter(head.key), "")):
            with suppress(frames.Malformed):
                take(self.generation, head.sender, head.key, Message(frames.unpack(forms, data, _CPU), head.note))
        return take is not None

    def _deliver(self, generation: int, key: Key, message: Callable[[torch.device], Message]) -> None:
        with self._lock:
            if generation == self.generation:
                self._messages[key] = message
                self._wake()

    def _ping(self, peer: str, address: str, answer_to: str) -> None:
        """Pings never use shared memory. Only a ping that follows a piece's own path can show that it was lost."""
        self._connect(peer, address)
        self._connections.send(peer, Record(encode(_Ping(self.me, peer, self.generation, self._sent[peer], answer_to))))
        self._last_sent[peer] = self._now

    def _next_piece(
        self, peer: str, key: Key, frame: Any, forms: frames.Forms | None = None, note: bytes = b""
    ) -> Record:
        self._sent[peer] += 1
        return Record(encode(_Piece(self.me, peer, self.generation, self._sent[peer], key, forms, note)), frame)

    def _connect(self, peer: str, address: str) -> None:
        self._connections.dial(peer, address)
        self._used[peer] = self._now

    def _disconnect_if_stale(self, peer: str) -> None:
        """After a partition, TCP's back-off would delay its recovery. No message of this generation is lost."""
        if peer not in self._connections or self._sent[peer]:
            return
        if self._connections.is_stuck(peer) or not self._heard_within(peer, _UNHEARD / 2):
            self._disconnect(peer)

    def _disconnect(self, peer: str) -> None:
        self._connections.hang_up(peer)
        del self._used[peer]
        self._last_sent.pop(peer, None)
        if self._gpu:
            self._gpu.forget(0, peer)
