"""Sums a bucket of gradients over all its holders. The sum is of integers, so every way gives the same bits.

An exchange is a generator that yields the key of each letter it waits for. So several can be under way at once,
between the passes of other layers.
"""

from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress

import msgspec
import torch

from unbroken.exact.summation import Bucket
from unbroken.plan.butterfly import Hop, Piece, hops
from unbroken.worker.group import Group
from unbroken.worker.mail import Abandoned, Key, Mail

_SEGMENT = 1 << 21
"""Cells exchanged at a time, which bounds the memory that letters take."""
_PEAKS = msgspec.msgpack.Decoder(list[int])


class Exchange:
    """Over ZeroMQ, along a butterfly."""

    def __init__(self, mail: Mail, generation: int, name: str, members: Sequence[str], bucket: Bucket) -> None:
        self.bucket = bucket
        self._mail, self._generation, self._name = mail, generation, name
        self._members = members if bucket.slots else [mail.me]
        self._peaks: list[int] = []
        size = bucket.cells.numel()
        segments = [range(start, min(start + _SEGMENT, size)) for start in range(0, max(size, 1), _SEGMENT)]
        self._segments = [hops(self._members, mail.me, segment) for segment in segments]

    def peers(self) -> set[str]:
        return {piece.peer for hop in self._segments[0] for piece in (*hop.gives, *hop.takes)}

    def open(self) -> None:
        """Waits until the exchange can be used."""

    def close(self) -> None:
        pass

    def run(self, turn: int) -> Iterator[Key]:
        self._peaks = self.bucket.local_peaks()
        yield from self._sum(turn)
        self.bucket.settle(self._peaks)

    def _sum(self, turn: int) -> Iterator[Key]:
        for number, way in enumerate(self._segments):
            yield from self._butterfly((turn, self._name, number), way)

    def _butterfly(self, key: Key, way: Sequence[Hop]) -> Iterator[Key]:
        for depth, hop in enumerate(way):
            self._give((*key, "in", depth), hop.gives, torch.int64)
            for piece in hop.takes:
                cells = yield from self._take((*key, "in", depth, piece.peer))
                self._cells(piece).add_(cells)
        for depth, hop in reversed(list(enumerate(way))):
            self._give((*key, "out", depth), hop.takes, self.bucket.total_type)
            for piece in hop.gives:
                cells = yield from self._take((*key, "out", depth, piece.peer))
                self._cells(piece).copy_(cells)

    def _give(self, key: Key, pieces: Sequence[Piece], dtype: torch.dtype) -> None:
        note = msgspec.msgpack.encode(self._peaks)
        for piece in pieces:
            self._mail.send(self._generation, piece.peer, (*key, self._mail.me), (self._cells(piece).to(dtype),), note)

    def _take(self, key: Key) -> Generator[Key, None, torch.Tensor]:
        yield key
        letter = self._mail.take(self._generation, key, self.bucket.cells.device)
        self._peaks = [max(pair) for pair in zip(self._peaks, _PEAKS.decode(letter.note), strict=True)]
        assert letter.tensors[0] is not None
        return letter.tensors[0]

    def _cells(self, piece: Piece) -> torch.Tensor:
        return self.bucket.cells[piece.start : piece.stop]


class TorchExchange(Exchange):
    """Through torch.distributed: Gloo now, and the way to NCCL."""

    def __init__(
        self, mail: Mail, generation: int, name: str, members: Sequence[str], bucket: Bucket, patience: float
    ) -> None:
        super().__init__(mail, generation, name, members, bucket)
        self._patience = patience
        self._group: Group | None = None

    def open(self) -> None:
        mail, members = self._mail, self._members
        if len(members) == 1:
            return
        self._barrier("open")
        host = mail.address.rpartition(":")[0]
        self._group = Group(members.index(mail.me), len(members), host, self._publish, self._patience)
        formed = self._group.formed()
        done = self._announce(formed, (self._name, "formed"))
        letters = [(self._name, "rendezvous", peer) for peer in members if peer != mail.me]
        while (
            key := mail.wait(self._generation, lambda: next(filter(mail.__contains__, [*letters, done]), None))
        ) != done:
            note = mail.take(self._generation, key, self.bucket.cells.device).note
            self._group.learn(*msgspec.msgpack.decode(note, type=tuple[str, bytes]))
        formed.result()

    def close(self) -> None:
        if self._group is not None:
            self._group.close()

    def _sum(self, turn: int) -> Iterator[Key]:
        if self._group is None:
            return
        # Gloo can tell a slow step from a dead peer only once everyone has arrived.
        yield from self._butterfly((turn, self._name, "arrived"), hops(self._members, self._mail.me, range(0)))
        peaks = torch.tensor(self._peaks, device=self.bucket.cells.device)
        summed = self._group.all_reduce(self.bucket.cells, peaks)
        yield (key := self._announce(summed, (turn, self._name, "summed")))
        self._mail.take(self._generation, key, peaks.device)
        summed.result()
        self._peaks = peaks.tolist()

    def _barrier(self, name: str) -> None:
        for _ in self._butterfly((self._name, name), hops(self._members, self._mail.me, range(0))):
            pass  # Taking a letter waits for it.

    def _announce(self, future: Future[None], key: Key) -> Key:
        future.add_done_callback(lambda _: self._mail.send(self._generation, self._mail.me, key))
        return key

    def _publish(self, key: str, value: bytes) -> None:
        with suppress(Abandoned):
            for peer in set(self._members) - {self._mail.me}:
                address = (self._name, "rendezvous", self._mail.me)
                self._mail.send(self._generation, peer, address, note=msgspec.msgpack.encode((key, value)))
