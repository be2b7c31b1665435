"""Moves layer states between the workers of a new layout, at the pace of those that receive them.

    receiver                      sender
        "want" a layer state --->     waits until it holds that state
        <-------------- "state"       the pieces of snapshots.py, a few ahead of the receiver
        "got" a piece ---------->     the last "got" is sent only once the state is loaded and has the agreed hash

A receiver asks for one layer state at a time, when it has room. A sender keeps a state until every receiver has it.
So no state is ever only in the network, where a quiesce would drop it. A worker may be both, so it serves its
receivers whenever it waits.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import torch

from unbroken.comm import messages as m
from unbroken.comm.transport import Key, Message, Transport
from unbroken.worker import snapshots
from unbroken.worker.replica import Replica

_IN_FLIGHT = 16
"""The most pieces on their way to all receivers together. A link shared by more would make each see silence."""
_CPU = torch.device("cpu")


@dataclass
class _Stream:
    """One layer state that a receiver has asked for."""

    name: str
    unsent: Iterator[Message] | None = None
    """None until the first piece is due."""
    upcoming: Message | None = None
    sent: int = 0
    confirmed: int = 0


class HandOver:
    """One worker's side of the snapshots of one `Assign` command."""

    def __init__(self, replica: Replica, transport: Transport, generation: int, outgoing: Iterable[m.Transfer]) -> None:
        self._replica, self._transport, self._generation = replica, transport, generation
        self.owed: dict[str, set[str]] = defaultdict(set)
        """For each layer state, the receivers that do not have it yet. No set is empty."""
        for transfer in outgoing:
            self.owed[transfer.layer_state].add(transfer.receiver)
        self._receivers = sorted(set().union(*self.owed.values()))
        self._streams: dict[str, _Stream] = {}
        """By receiver, in the order in which they asked."""

    def fetch(self, name: str, sender: str, agreed: m.StateHashes) -> None:
        """Loads a layer state that has been built, checks its hash, and then lets the sender free it."""

        def take(number: int) -> Message:
            if number:
                self._confirm(name, sender, number - 1)
            key = ("state", name, number)
            self.serve_until(lambda: key in self._transport)
            return self._take(key)

        self._transport.send(self._generation, sender, ("want", self._transport.me), note=name.encode())
        pieces = snapshots.load(self._replica.model.layer_states[name], take)
        self._replica.accept(name, agreed)
        self._confirm(name, sender, pieces - 1)

    def serve_until(self, done: Callable[[], bool]) -> None:
        """Sends pieces as the receivers get ready for them. Raises `Abandoned` if the generation has ended."""
        self._transport.wait(self._generation, lambda: True)  # Collects what has arrived.
        while True:
            self._read_requests()
            self._send_pieces()
            if done():
                return
            self._transport.wait(self._generation, lambda: done() or self._has_requests() or None)

    def serve(self) -> None:
        """Sends what is due, and does not wait."""
        self.serve_until(lambda: True)

    def _confirm(self, name: str, sender: str, number: int) -> None:
        self._transport.send(self._generation, sender, ("got", self._transport.me, name, number))

    def _take(self, key: Key) -> Message:
        return self._transport.take(self._generation, key, _CPU)

    def _expected_from(self, receiver: str) -> Key:
        stream = self._streams.get(receiver)
        return ("got", receiver, stream.name, stream.confirmed) if stream else ("want", receiver)

    def _has_requests(self) -> bool:
        return any(self._expected_from(receiver) in self._transport for receiver in self._receivers)

    def _read_requests(self) -> None:
        for receiver in self._receivers:
            while (key := self._expected_from(receiver)) in self._transport:
                note = self._take(key).note
                if (stream := self._streams.get(receiver)) is None:
                    self._streams[receiver] = _Stream(note.decode())
                    continue
                stream.confirmed += 1
                if stream.confirmed == stream.sent and stream.upcoming is None:
                    self._settle(receiver)

    def _settle(self, receiver: str) -> None:
        name = self._streams.pop(receiver).name
        self.owed[name].remove(receiver)
        if not self.owed[name]:
            del self.owed[name]

    def _send_pieces(self) -> None:
        room = _IN_FLIGHT - sum(stream.sent - stream.confirmed for stream in self._streams.values())
        for receiver, stream in self._streams.items():
            if room and stream.unsent is None and stream.name in self._replica.state_hashes.digests:
                stream.unsent = snapshots.cut(self._replica.model.layer_states[stream.name])
                stream.upcoming = next(stream.unsent)
            while room and stream.unsent and (piece := stream.upcoming):
                key = ("state", stream.name, stream.sent)
                self._transport.send(self._generation, receiver, key, piece.tensors, piece.note)
                stream.upcoming, stream.sent, room = next(stream.unsent, None), stream.sent + 1, room - 1
