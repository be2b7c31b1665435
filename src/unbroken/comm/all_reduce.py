"""The default backend's all-reduce of one bucket of integer gradients: a reduce-scatter and then an all-gather.

plan/butterfly.py says who sends which slice to whom. Integer addition is associative, so the route does not affect
the bits. The all-reduce is a generator that yields the key of each message that it has to wait for, so a worker can
run passes and other all-reduces meanwhile.

Only one member adds up each slice, so equal totals on all members prove nothing about that work. But addition is
linear: the gradients that the members have added must have the same checksum as the slices that they have summed.

Replicas on one host send each other no data. Their buckets are in shared memory, and they lend each other the slices.
"""

from collections.abc import Generator, Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple

import msgspec
import numpy
import torch
from numpy.typing import NDArray

from unbroken.comm import packing
from unbroken.comm.messages import host_of
from unbroken.comm.transport import Key, Transport
from unbroken.device.host import memory_hash
from unbroken.device.interface import default_device
from unbroken.device.shared_memory import Loan
from unbroken.numerics.accumulator import Bucket
from unbroken.plan.butterfly import Hop, Piece, Places, hops, segments, slice_weights, spared_share

_HOST = torch.device("cpu")
_CACHED_ELEMENTS = 1 << 14
"""Lent sums are added up in blocks of this size, so that each crosses the memory bus only once."""


class _Note(msgspec.Struct, array_like=True):
    """Travels with each slice."""

    amaxes: list[int]
    is_int64: bool = True
    hash: int = 0
    """This and `is_int64` describe lent totals. A peer reads those later than their owner proves them right."""


class _Lent(NamedTuple):
    loan: Loan
    note: _Note


_NOTE = msgspec.msgpack.Decoder(_Note)


def shares_a_host(me: str, members: Sequence[str]) -> bool:
    return any(host_of(member) == host_of(me) for member in members if member != me)


class AllReduce:
    """Sums a bucket over its `members`. Each message also carries the amax exponents, of which all get the maximum."""

    def __init__(
        self,
        transport: Transport,
        generation: int,
        name: str,
        members: Sequence[str],
        bucket: Bucket,
        places: Places = (),
    ) -> None:
        self.bucket, self.name = bucket, name
        self.members = members if bucket.views else [transport.me]  # With nothing to train, there is nothing to send.
        self._transport, self._generation = transport, generation
        self._amaxes: list[int] = []
        self._checksum = 0
        self._is_nearby = len(set(map(host_of, self.members))) == 1
        ranges = segments(bucket.elements.numel(), len(self.members) * self._is_nearby, default_device().runs_ahead)
        self._hops = partial(hops, self.members, transport.me, places=places)
        self._spared = 0.0 if self._is_nearby else spared_share(len(self.members), bucket.elements.numel())
        self._segments = [(elements, self._hops(elements)) for elements in ranges]
        """A large bucket is reduced in segments, each a range of its elements with this worker's hops for them."""

    def balance(self, quotas: Sequence[int]) -> None:
        """Gives slower members less to sum, which changes `peers`. All must call it alike, between the same steps."""
        if len(self.members) > 1:
            weights = slice_weights(self.members, quotas)
            self._segments = [(part, self._hops(part, weights, spared=self._spared)) for part, _ in self._segments]

    def peers(self) -> set[str]:
        """The members that this worker exchanges messages with."""
        return {piece.peer for hop in self._segments[0][1] for piece in (*hop.gives, *hop.takes)}

    def run(self, seq: int) -> Iterator[Key]:
        """When the generator ends, the bucket has the totals. `seq` tells this run's messages from earlier ones."""
        self._amaxes, self._checksum = self.bucket.local_amaxes(), self.bucket.added_checksum()
        yield from self._sum(seq)
        self.bucket.settle(self._amaxes)

    def checksum(self) -> int:
        """What this member put into the last run, less what it summed. All members' add up to 0, modulo 2**64."""
        return self._checksum

    def _sum(self, seq: int) -> Iterator[Key]:
        """Within a host three segments are under way at once, so that members seldom have to wait."""
        segments = [((seq, self.name, number), *segment) for number, segment in enumerate(self._segments)]
        lead = int(self._is_nearby)
        for turn in range(-lead, len(segments) + lead):
            if turn + lead < len(segments):
                self._scatter(*segments[turn + lead])
            if 0 <= turn < len(segments):
                yield from self._add_up(*segments[turn])
            if turn >= lead:
                yield from self._gather(*segments[turn - lead])

    def _butterfly(self, key: Key, elements: range, route: Sequence[Hop]) -> Iterator[Key]:
        self._scatter(key, elements, route)
        yield from self._add_up(key, elements, route)
        yield from self._gather(key, elements, route)

    def _scatter(self, key: Key, elements: range, route: Sequence[Hop]) -> None:
        """Sends the first hop's slices, which depend on no other member."""
        for hop in route[:1]:
            self._send((*key, "in", 0), hop.gives, self.bucket.elements, 0, torch.int64)

    def _add_up(self, key: Key, elements: range, route: Sequence[Hop]) -> Iterator[Key]:
        """All that lies between `_scatter` and `_gather`."""
        bucket = self.bucket
        # Reduce-scatter. Each hop narrows the slice that this worker sums, which starts at `offset` in the bucket.
        sums, offset = bucket.elements[elements.start : elements.stop], elements.start
        is_copy = False  # A repair needs the bucket's own sums unchanged, so the first addition makes a copy.
        for depth, hop in enumerate(route):
            if depth:
                self._send((*key, "in", depth), hop.gives, sums, offset, torch.int64)
            sums, offset = sums[hop.kept.start - offset :][: len(hop.kept)], hop.kept.start
            out, loans = sums if is_copy or not hop.takes else torch.empty_like(sums), []
            for piece in hop.takes:
                received = yield from self._receive((*key, "in", depth, piece.peer))
                if isinstance(received, _Lent):
                    loans.append(received.loan)
                    continue
                if received.dtype == torch.uint8:
                    packing.unpack(received, out, addend=sums)
                else:
                    torch.add(sums, received.to(sums.device), out=out)
                sums = out
            if loans:
                _add_loans(sums.numpy(), loans, out.numpy())
            sums, is_copy = out, True
        (totals := bucket.totals[offset : offset + len(sums)]).copy_(sums)
        # All-gather, along the same hops in reverse.
        for depth, hop in reversed(list(enumerate(route))):
            self._send((*key, "out", depth), hop.takes, bucket.totals, 0, bucket.total_type)
            if depth:
                yield from self._gather(key, elements, route, depth)
        self._checksum -= bucket.summed_checksum(sums, totals, offset)

    def _gather(self, key: Key, elements: range, route: Sequence[Hop], depth: int = 0) -> Iterator[Key]:
        """Stores the totals of the slices that this worker gave away in one hop."""
        for piece in route[depth].gives if route else ():
            received = yield from self._receive((*key, "out", depth, piece.peer))
            totals = self.bucket.totals[piece.start : piece.stop]
            if isinstance(received, _Lent):
                self._store_lent(received, totals)
            else:
                self._store(received, totals)

    def _store_lent(self, lent: _Lent, totals: torch.Tensor) -> None:
        dtype = torch.int64 if lent.note.is_int64 else torch.float32
        read = totals if totals.dtype == dtype else torch.empty_like(totals, dtype=dtype)
        lent.loan.read(read.numpy())
        self._checksum += memory_hash(read, 0) != lent.note.hash
        if read is not totals:
            totals.copy_(read)

    def _store(self, received: torch.Tensor, totals: torch.Tensor) -> None:
        if received.dtype != torch.uint8:
            totals.copy_(received)
        elif totals.dtype == self.bucket.total_type:
            packing.unpack(received, totals)
        else:
            packing.unpack(received, narrow := torch.empty_like(totals, dtype=self.bucket.total_type))
            totals.copy_(narrow)

    def _send(self, key: Key, pieces: Sequence[Piece], source: torch.Tensor, offset: int, dtype: torch.dtype) -> None:
        """Slices for other hosts are bit-packed. In the all-gather all peers get one slice, which is packed once."""
        transport, shared, key = self._transport, self.bucket.shared, (*key, self._transport.me)
        for (start, stop, remote), alike in groupby(pieces, lambda one: (*one[1:], transport.is_remote(one.peer))):
            values, peers = source[start - offset : stop - offset], [piece.peer for piece in alike]
            if not remote and shared and (place := shared.place_of(values)):
                hashed = memory_hash(values, 0) if "out" in key else 0
                note = msgspec.msgpack.encode(_Note(self._amaxes, values.dtype == torch.int64, hashed))
                peers = [peer for peer in peers if not transport.lend(self._generation, peer, key, place, note)]
            if peers:
                values, note = values.to(dtype), msgspec.msgpack.encode(_Note(self._amaxes))
                packed = packing.pack(values) if remote else None
                for peer in peers:
                    transport.send(self._generation, peer, key, (values if packed is None else packed,), note)

    def _receive(self, key: Key) -> Generator[Key, None, torch.Tensor | _Lent]:
        """Waits for a slice, which is on the host unless a GPU has lent it. It is bit-packed if its type is uint8."""
        if key not in self._transport:
            yield key
        message = self._transport.take(self._generation, key, _HOST)
        if (note := _NOTE.decode(message.note)).amaxes != self._amaxes:
            self._amaxes = list(map(max, zip(self._amaxes, note.amaxes, strict=True)))
        if message.loan:
            return _Lent(message.loan, note)
        assert message.tensors[0] is not None
        return message.tensors[0]


def _add_loans(sums: NDArray[numpy.int64], loans: Sequence[Loan], out: NDArray[numpy.int64]) -> None:
    """Writes `sums` plus the lent slices to `out`, which may be `sums` itself."""
    room = numpy.empty(_CACHED_ELEMENTS, numpy.int64)
    for start in range(0, len(sums), _CACHED_ELEMENTS):
        block, target = sums[start : start + _CACHED_ELEMENTS], out[start : start + _CACHED_ELEMENTS]
        lent = room[: len(block)]
        for loan in loans:
            loan.read(lent, skip=start * lent.itemsize)
            block = numpy.add(block, lent, out=target)
