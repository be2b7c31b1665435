"""Sums a bucket of gradients over all its holders. The sum is of integers, so every way gives the same bits.

An exchange is a generator that yields the key of each letter it waits for. So several can be under way at once,
between the passes of other layers.
"""

from collections.abc import Generator, Iterator, Sequence
from functools import lru_cache

import msgspec
import torch

from unbroken.exact.summation import Bucket
from unbroken.plan.butterfly import Hop, Piece, hops, segments, slice_weights
from unbroken.wire import packing
from unbroken.worker.mail import Key, Mail

_HOST = torch.device("cpu")
_PEAKS = msgspec.msgpack.Decoder(list[int])


class Exchange:
    """The default exchange: letters, along the butterfly of plan/butterfly.py."""

    def __init__(self, mail: Mail, generation: int, name: str, members: Sequence[str], bucket: Bucket) -> None:
        self.bucket = bucket
        self._mail, self._generation, self._name = mail, generation, name
        self._members = members if bucket.slots else [mail.me]  # With nothing to train, there is nothing to send.
        self._peaks: list[int] = []
        self._segments = [(cells, hops(self._members, mail.me, cells)) for cells in segments(bucket.cells.numel())]

    def balance(self, quotas: Sequence[int]) -> None:
        """Gives slower members smaller slices. All must call it with the same quotas, between the same two runs."""
        if len(self._members) > 1:
            me, weights = self._mail.me, slice_weights(self._members, quotas)
            self._segments = [(cells, hops(self._members, me, cells, weights)) for cells, _ in self._segments]

    def peers(self) -> set[str]:
        return {piece.peer for hop in self._segments[0][1] for piece in (*hop.gives, *hop.takes)}

    def open(self) -> None:
        """Waits until the exchange can be used."""

    def close(self) -> None:
        pass

    def run(self, turn: int) -> Iterator[Key]:
        """When it ends, the bucket has the totals and the peaks of all members."""
        self._peaks = self.bucket.local_peaks()
        yield from self._sum(turn)
        self.bucket.settle(self._peaks)

    def _sum(self, turn: int) -> Iterator[Key]:
        for number, (cells, way) in enumerate(self._segments):
            yield from self._butterfly((turn, self._name, number), cells, way)

    def _butterfly(self, key: Key, cells: range, way: Sequence[Hop]) -> Iterator[Key]:
        """On the way in each member sums one slice, and on the way out all get every slice. Letters carry the peaks."""
        bucket = self.bucket
        sums, offset = bucket.cells[cells.start : cells.stop], cells.start  # What we answer for, and where it starts.
        owned = False  # Our own sums must stay as they are, so the first addition goes into another tensor.
        for depth, hop in enumerate(way):
            self._give((*key, "in", depth), hop.gives, sums, offset, torch.int64)
            sums, offset = sums[hop.kept.start - offset :][: len(hop.kept)], hop.kept.start
            for piece in hop.takes:
                taken = yield from self._take((*key, "in", depth, piece.peer))
                if taken.dtype == torch.uint8:
                    packing.unpack(taken, out := sums if owned else torch.empty_like(sums), addend=sums)
                else:
                    out = taken.to(sums.device).add_(sums)
                sums, owned = out, True
        bucket.totals[offset : offset + len(sums)].copy_(sums)
        for depth, hop in reversed(list(enumerate(way))):
            self._give((*key, "out", depth), hop.takes, bucket.totals, 0, bucket.total_type)
            for piece in hop.gives:
                taken = yield from self._take((*key, "out", depth, piece.peer))
                self._store(taken, bucket.totals[piece.start : piece.stop])

    def _store(self, taken: torch.Tensor, totals: torch.Tensor) -> None:
        if taken.dtype != torch.uint8:
            totals.copy_(taken)
        elif totals.dtype == self.bucket.total_type:
            packing.unpack(taken, totals)
        else:
            packing.unpack(taken, narrow := torch.empty_like(totals, dtype=self.bucket.total_type))
            totals.copy_(narrow)

    def _give(self, key: Key, pieces: Sequence[Piece], cells: torch.Tensor, offset: int, dtype: torch.dtype) -> None:
        """Packs what goes to other hosts. On the way out all peers get the same slice, which is packed once."""

        @lru_cache(maxsize=1)
        def message(start: int, stop: int, remote: bool) -> torch.Tensor:
            values = cells[start - offset : stop - offset].to(dtype)
            packed = packing.pack(values) if remote else None
            return values if packed is None else packed

        mail, note = self._mail, msgspec.msgpack.encode(self._peaks)
        for peer, start, stop in pieces:
            mail.send(self._generation, peer, (*key, mail.me), (message(start, stop, mail.is_remote(peer)),), note)

    def _take(self, key: Key) -> Generator[Key, None, torch.Tensor]:
        """A slice in the host's memory. It is packed if its type is uint8."""
        yield key
        letter = self._mail.take(self._generation, key, _HOST)
        self._peaks = [max(pair) for pair in zip(self._peaks, _PEAKS.decode(letter.note), strict=True)]
        assert letter.tensors[0] is not None
        return letter.tensors[0]
