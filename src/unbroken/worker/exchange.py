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
from unbroken.wire.settings import Settings
from unbroken.worker.group import Group
from unbroken.worker.mail import Abandoned, Key, Mail

_SEGMENT = 1 << 21
"""Cells exchanged at a time, which bounds the memory that letters take."""
_GROUP_PATIENCE = 12
"""Deadlines after which torch.distributed gives up by itself. A dead peer is noticed long before, by others."""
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
        self._segments = [(segment, hops(self._members, mail.me, segment)) for segment in segments]

    def peers(self) -> set[str]:
        return {piece.peer for hop in self._segments[0][1] for piece in (*hop.gives, *hop.takes)}

    def open(self) -> None:
        """Waits until the exchange can be used."""

    def close(self) -> None:
        pass

    def run(self, turn: int) -> Iterator[Key]:
        self._peaks = self.bucket.local_peaks()
        yield from self._sum(turn)
        self.bucket.settle(self._peaks)

    def _sum(self, turn: int) -> Iterator[Key]:
        for number, (cells, way) in enumerate(self._segments):
            yield from self._butterfly((turn, self._name, number), cells, way)

    def _butterfly(self, key: Key, cells: range, way: Sequence[Hop]) -> Iterator[Key]:
        bucket = self.bucket
        sums, offset = bucket.cells[cells.start : cells.stop], cells.start
        for depth, hop in enumerate(way):
            self._give((*key, "in", depth), hop.gives, sums, offset, torch.int64)
            sums, offset = sums[hop.kept.start - offset :][: len(hop.kept)], hop.kept.start
            for piece in hop.takes:
                # Added into the letter, so that our own sums stay as they are.
                sums = (yield from self._take((*key, "in", depth, piece.peer))).add_(sums)
        bucket.totals[offset : offset + len(sums)].copy_(sums)
        for depth, hop in reversed(list(enumerate(way))):
            self._give((*key, "out", depth), hop.takes, bucket.totals, 0, bucket.total_type)
            for piece in hop.gives:
                bucket.totals[piece.start : piece.stop].copy_((yield from self._take((*key, "out", depth, piece.peer))))

    def _give(self, key: Key, pieces: Sequence[Piece], cells: torch.Tensor, offset: int, dtype: torch.dtype) -> None:
        note = msgspec.msgpack.encode(self._peaks)
        for peer, start, stop in pieces:
            piece = cells[start - offset : stop - offset].to(dtype)
            self._mail.send(self._generation, peer, (*key, self._mail.me), (piece,), note)

    def _take(self, key: Key) -> Generator[Key, None, torch.Tensor]:
        yield key
        letter = self._mail.take(self._generation, key, self.bucket.cells.device)
        self._peaks = [max(pair) for pair in zip(self._peaks, _PEAKS.decode(letter.note), strict=True)]
        assert letter.tensors[0] is not None
        return letter.tensors[0]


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
        for _ in self._barrier((self._name, "open")):
            pass  # Taking a letter waits for it.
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
        cells, totals = self.bucket.cells, self.bucket.totals
        if self._group is None:
            totals.copy_(cells)
            return
        # Gloo can tell a slow step from a dead peer only once everyone has arrived.
        yield from self._barrier((turn, self._name, "arrived"))
        peaks = torch.tensor(self._peaks, device=self.bucket.cells.device)
        sums = cells if totals is cells else cells.clone()
        summed = self._group.all_reduce(sums, peaks)
        yield (key := self._announce(summed, (turn, self._name, "summed")))
        self._mail.take(self._generation, key, peaks.device)
        summed.result()
        totals.copy_(sums)
        self._peaks = peaks.tolist()

    def _barrier(self, key: Key) -> Iterator[Key]:
        return self._butterfly(key, range(0), hops(self._members, self._mail.me, range(0)))

    def _announce(self, future: Future[None], key: Key) -> Key:
        future.add_done_callback(lambda _: self._mail.send(self._generation, self._mail.me, key))
        return key

    def _publish(self, key: str, value: bytes) -> None:
        with suppress(Abandoned):
            for peer in set(self._members) - {self._mail.me}:
                address = (self._name, "rendezvous", self._mail.me)
                self._mail.send(self._generation, peer, address, note=msgspec.msgpack.encode((key, value)))


def make_exchange(
    settings: Settings, mail: Mail, generation: int, name: str, members: Sequence[str], bucket: Bucket
) -> Exchange:
    if settings.exchange == "torch":
        return TorchExchange(mail, generation, name, members, bucket, _GROUP_PATIENCE * settings.deadline)
    return Exchange(mail, generation, name, members, bucket)
