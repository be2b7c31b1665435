"""Tensors between workers, and the pings that tell whether a peer is still in reach.

The training thread sends, and receives between its passes, so that no letter makes it give up the GIL. The network
thread pings, and receives at each of its ticks. A connection that breaks may lose letters without a word, so each
is numbered, and pings say how many there should have been. Any message shows that its sender is in reach, so a peer is
pinged only when it has been sent nothing for a while.
"""

import math
import os
import select
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
import torch
import zmq

from unbroken.exact.tensors import Tensors
from unbroken.wire import frames
from unbroken.wire.sockets import Codec, Network, encode, has_message
from unbroken.worker.outbox import Outbox
from unbroken.worker.shared_buffers import Receiver

T = TypeVar("T")
Key = tuple[int | str, ...]

_MOST_SOURCES = 4
_CPU = torch.device("cpu")
# In deadlines.
_UNHEARD = 0.6
"""A peer that has been silent for this long is reported."""
_PINGS = 0.05
"""Between two rounds of pings. A large run has them at least twice as far apart."""
_LONGEST_GAP, _LONGEST_GAP_WITH_SLACK = 0.26, 0.11
"""A watched peer is sent something at least this often. Under half of `_UNHEARD`, so a healthy one is heard lately."""
_IDLE = 4
"""A connection that has been unused for this long is closed."""
_FIRST_CONTACT = 0.1
"""More, in a crowd, for a peer that we dial. It is all that the deadline leaves, after the coordinator's hearing."""

_OVERDUE = 0.05
"""Training waits for the network thread if a round of pings is this late."""


class Abandoned(BaseException):
    """The generation has ended. Not an Exception, so that no handler in the user's code swallows it."""


class _Ping(msgspec.Struct, tag=True, array_like=True):
    sender: str
    generation: int
    sent: int
    answer_to: str


class _Piece(msgspec.Struct, tag=True, array_like=True):
    sender: str
    generation: int
    sent: int
    key: Key
    forms: frames.Forms | None
    """Only the last piece of a letter has them, and the note."""
    note: bytes


@dataclass(frozen=True)
class Letter:
    tensors: Tensors
    note: bytes


class Mail:
    def __init__(self, network: Network, me: str, deadline: float) -> None:
        self.me = me
        self.inbox, self.address = network.listen(zmq.DEALER)
        inboxes = filter(None, [self.inbox, network.listen_nearby(zmq.PULL, me)])
        self._inboxes = {inbox.fileno(): inbox for inbox in inboxes}
        self._shared: Receiver | None = None
        with suppress(OSError):  # The path may be too long.
            self._shared = Receiver(network.folder, me) if network.folder else None
        self._early: dict[tuple[str, int], tuple[_Piece, list[Any]]] = {}
        """By sender and number: pieces from shared memory, until those that went before them through ZeroMQ are in."""
        self.generation = 0
        self.lost_from = ""
        """A peer from which a letter of this generation went missing."""
        self.slack = 1.0
        """More than 1 in a crowd: see wire/timings.py."""
        self._outbox = Outbox(network, deadline)
        self._deadline = deadline
        self._codec = Codec[_Ping | _Piece](_Ping | _Piece)
        self._lock = threading.RLock()
        """Guards the sockets too."""
        self._bell, self._asleep, self._alarms = os.eventfd(0), False, select.epoll()
        for source in (self._bell, *self._inboxes, *([self._shared.fileno()] if self._shared else [])):
            self._alarms.register(source, select.EPOLLIN)
        self._now = 0.0
        self._pinged = self._spoke = math.inf
        """When the network thread began its latest heartbeat, and the latest that it has finished."""
        self._letters: dict[Key, Callable[[torch.device], Letter]] = {}
        self._subscribers: dict[int | str, Callable[[int, str, Key, Letter], None]] = {}
        self._pieces: dict[str, list[Any]] = {}
        self._sent: Counter[str] = Counter()
        self._received: Counter[str] = Counter()
        self._addresses: Mapping[str, str] = {}
        self._heard: dict[str, float] = {}
        self._watched: set[str] = set()
        self._presumed: set[str] = set()
        """Watched peers that count as heard only because we have just begun to depend on them."""
        self._probed: Mapping[str, str] = {}
        self._used: dict[str, float] = {}
        self._last_sent: dict[str, float] = {}
        """When each peer was last sent a message of any kind, on its present connection."""

    # For the training thread.

    def connect(self, generation: int, addresses: Mapping[str, str], peers: Iterable[str]) -> None:
        """Names the peers that this generation depends on."""
        with self._lock:
            self.check(generation)
            watched = set(peers) - {self.me}
            for peer in watched:
                grace = self._grace(peer)
                if peer in self._outbox and not self._sent[peer] and not self._lately(peer, _UNHEARD / 2):
                    self._hang_up(peer)  # After a cut, TCP's back-off would keep it dead for a while yet.
                # A new peer's silence counts from now. An old one's goes on, but it gets half the time at least.
                heard = self._heard.get(peer, self._now)
                heard = heard if peer in self._watched else max(heard, self._now + grace)
                self._heard[peer] = max(heard, self._now - _UNHEARD / 2 * self._deadline)
                self._dial(peer, addresses[peer])
            self._addresses, self._watched, self._probed = addresses, watched, {}
            self._presumed = set(watched)

    def watch(self, generation: int, peers: Iterable[str]) -> None:
        """Between two steps, names the peers that this generation depends on from now on."""
        with self._lock:
            self.check(generation)
            watched = set(peers) - {self.me}
            for peer in watched - self._watched:
                self._heard[peer] = self._now + self._grace(peer)
                self._presumed.add(peer)
            self._watched = watched

    @property
    def addresses(self) -> Mapping[str, str]:
        return self._addresses

    def subscribe(self, kind: str, take: Callable[[int, str, Key, Letter], None]) -> None:
        """For messages that nobody waits for, whose keys start with `kind`. `take` runs on either thread.

        It is given the generation, the sender, the key and the message.
        """
        self._subscribers[kind] = take

    def introduce(self, peer: str, address: str) -> None:
        """A further peer, which we do not depend on."""
        self._addresses = {**self._addresses, peer: address}

    def check(self, generation: int) -> None:
        if generation != self.generation:
            raise Abandoned

    def is_remote(self, peer: str) -> bool:
        return self._outbox.is_remote(peer)

    def give_way(self) -> None:
        """Lets an overdue heartbeat out. Calls that hold the GIL leave the network thread too little between them."""
        while time.monotonic() - self._spoke > self.ping_seconds + _OVERDUE * self._deadline:
            time.sleep(0.001)

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = (), note: bytes = b"") -> None:
        """Never blocks. The tensors must stay as they are until the peer has them."""
        if peer == self.me:
            return self._deliver(generation, key, lambda _: Letter(tensors, note))
        # A step's keys start with its turn. State is not packed, since there may be no memory for a copy of it.
        forms, data = frames.pack(tensors, compress=isinstance(next(iter(key), ""), int) and self.is_remote(peer))
        # A frame a piece, so that a slow transfer is not taken for silence, and is safe to hang up on: see outbox.py.
        pieces = [[frame] for frame in data] or [[]]
        with self._lock:
            self.check(generation)
            for piece in pieces:
                self._sent[peer] += 1
                ending = (forms, note) if piece is pieces[-1] else (None, b"")
                head = _Piece(self.me, generation, self._sent[peer], key, *ending)
                self._post(peer, self._addresses[peer], [encode(head), *piece], shared=True)
        return None

    def __contains__(self, key: object) -> bool:
        return key in self._letters

    def wait(self, generation: int, ready: Callable[[], T | None], every_ms: int | None = None) -> T:
        """Asks `ready` again whenever a letter arrives, and also `every_ms`, until it has an answer."""
        while True:
            with self._lock:
                self._asleep = False
                self._collect()
                self.check(generation)
                if (answer := ready()) is not None:
                    return answer
                self._asleep = True
            if self._bell in dict(self._alarms.poll(every_ms and every_ms / 1000, _MOST_SOURCES)):
                os.eventfd_read(self._bell)

    def take(self, generation: int, key: Key, device: torch.device) -> Letter:
        with self._lock:
            self.check(generation)
            arrived = self._letters.pop(key, None)
        return (arrived or self.wait(generation, lambda: self._letters.pop(key, None)))(device)

    # For the network thread.

    @property
    def ping_seconds(self) -> float:
        return _PINGS * self._deadline * (max(self.slack, 2) if self.slack > 1 else 1)

    def begin(self, generation: int) -> None:
        """Drops all that belongs to earlier generations, and wakes the training thread out of them."""
        with self._lock:
            if generation != self.generation:
                self.generation, self.lost_from = generation, ""
                for records in (self._letters, self._pieces, self._early, self._sent, self._received):
                    records.clear()
                self._ring()

    def receive(self, now: float) -> None:
        self._now, self._spoke = now, self._pinged
        with self._lock:
            self._collect()

    def probe(self, peers: Mapping[str, str]) -> None:
        """Pings these too, for `reached` to say which of them answer."""
        self._probed = peers

    def ping(self) -> None:
        # `_now` leaves out the time in which a call held the GIL, but our peers' clocks do not.
        held_up = time.monotonic() - self._pinged > 2 * self.ping_seconds
        self._pinged = time.monotonic()
        with self._lock:
            targets = {peer: self._addresses[peer] for peer in self._watched} | dict(self._probed)
            for peer, address in targets.items():
                if held_up or self._needs_ping(peer):
                    self._ping(peer, address, answer_to=self.address)
            self._heard = {
                peer: heard for peer, heard in self._heard.items() if peer in targets or peer in self._outbox
            }
            for peer, used in list(self._used.items()):
                if self._now - used > _IDLE * self._deadline and peer not in targets:
                    self._hang_up(peer)
            self._outbox.tend()

    def unheard(self) -> tuple[str, ...]:
        with self._lock:
            return tuple(sorted(peer for peer in self._watched if not self._lately(peer, _UNHEARD)))

    def hears(self) -> tuple[str, ...]:
        """The watched peers that have really spoken of late."""
        with self._lock:
            return tuple(sorted(peer for peer in self._watched - self._presumed if self._lately(peer, _UNHEARD)))

    def reached(self) -> tuple[str, ...]:
        return tuple(peer for peer in self._probed if self._lately(peer, _UNHEARD / 2))

    def _needs_ping(self, peer: str) -> bool:
        """A peer that does not watch us speaks only in answer to a ping, so we also ping one that is overdue."""
        if peer in self._probed or peer in self._presumed or not self._lately(peer, _UNHEARD / 2):
            return True
        last = self._last_sent.get(peer, -math.inf)
        gap = _LONGEST_GAP if self.slack == 1 else _LONGEST_GAP_WITH_SLACK
        return self._now + self.ping_seconds - last > gap * self._deadline

    def _grace(self, peer: str) -> float:
        return _FIRST_CONTACT * self._deadline if self.slack > 1 and peer not in self._outbox else 0

    def _lately(self, peer: str, share: float) -> bool:
        return peer in self._heard and self._now - self._heard[peer] < share * self._deadline

    def _collect(self) -> None:
        """A socket's descriptor announces only what arrives after it was found empty."""
        ready = self._alarms.poll(0, _MOST_SOURCES)
        if not ready:
            return
        messages = []
        for inbox in [self._inboxes[source] for source, _ in ready if source in self._inboxes]:
            while has_message(inbox):
                messages.append([frame.buffer for frame in inbox.recv_multipart(copy=False)])
        # Second, so that it has all that was put there before those messages were sent.
        for header, data in self._shared.receive() if self._shared else ():
            if isinstance(head := self._codec.decode(header), _Piece):
                self._heard[head.sender] = self._now
                if head.generation == self.generation:
                    self._early[head.sender, head.sent] = head, data
                    self._take_early(head.sender)
        for first, *data in messages:
            if head := self._codec.decode(first):
                self._take_in(head, data)
                self._take_early(head.sender)

    def _take_early(self, sender: str) -> None:
        while self._early and (piece := self._early.pop((sender, self._received[sender] + 1), None)):
            self._take_in(*piece)

    def _ring(self) -> None:
        if self._asleep:
            os.eventfd_write(self._bell, 1)

    def _take_in(self, head: _Ping | _Piece, data: list[Any]) -> None:
        sender = head.sender
        self._heard[sender] = self._now
        self._presumed.discard(sender)
        if isinstance(head, _Ping) and head.answer_to and sender not in self._watched:
            self._ping(sender, head.answer_to, answer_to="")
        if head.generation != self.generation or self.lost_from:
            return
        self._received[sender] += isinstance(head, _Piece)
        if isinstance(head, _Ping) and head.sent < self._received[sender]:
            return  # It took a connection that has been replaced.
        if head.sent != self._received[sender]:
            self.lost_from = sender
        elif isinstance(head, _Piece):
            self._pieces.setdefault(sender, []).extend(data)
            if (forms := head.forms) is not None:
                whole, note = self._pieces.pop(sender), head.note
                if take := self._subscribers.get(next(iter(head.key), "")):
                    with suppress(frames.Malformed):
                        take(head.generation, sender, head.key, Letter(frames.unpack(forms, whole, _CPU), note))
                else:
                    self._deliver(head.generation, head.key, lambda on: Letter(frames.unpack(forms, whole, on), note))

    def _deliver(self, generation: int, key: Key, letter: Callable[[torch.device], Letter]) -> None:
        with self._lock:
            if generation == self.generation:
                self._letters[key] = letter
                self._ring()

    def _ping(self, peer: str, address: str, answer_to: str) -> None:
        self._post(peer, address, [encode(_Ping(self.me, self.generation, self._sent[peer], answer_to))])

    def _post(self, peer: str, address: str, message: list[Any], shared: bool = False) -> None:
        """Pings never go through shared memory: only one that follows a piece's own path can show that it was lost."""
        self._dial(peer, address)
        if not (shared and self._outbox.share(peer, message)):
            self._outbox.send(peer, message)
        self._last_sent[peer] = self._now

    def _dial(self, peer: str, address: str) -> None:
        self._outbox.dial(peer, address)
        self._used[peer] = self._now

    def _hang_up(self, peer: str) -> None:
        self._outbox.hang_up(peer)
        del self._used[peer]
        self._last_sent.pop(peer, None)
