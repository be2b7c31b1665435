"""Carries the shards of a checkpoint from a worker that holds them to one that has joined since it began.

The receiver asks for one part at a time, so neither worker needs more memory than that. A part goes in small parcels,
between which the workers' other messages get their turn.
"""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec

from unbroken.checkpoint.held_shards import Part
from unbroken.checkpoint.shards import Contents
from unbroken.checkpoint.store.base import Unreadable
from unbroken.checkpoint.store.timeouts import ReadThreads
from unbroken.comm.messages import CopyShards, SequenceNumber, ShardId
from unbroken.comm.optional_work import wait_awake
from unbroken.comm.sockets import Codec, encode
from unbroken.comm.transport import Transport

_PARCEL_BYTES = 512 << 10

Lend = Callable[[SequenceNumber, ShardId, int], Part | None]


class _Request(msgspec.Struct, tag=True, array_like=True):
    number: int
    answer_to: str
    seq: SequenceNumber
    shard: ShardId
    start: int


class _Reply(msgspec.Struct, tag=True, array_like=True):
    """One parcel of the answer to a request. The first has the `contents`, unless the sender lacks that shard."""

    number: int
    offset: int = 0
    part_size: int = 0
    shard_size: int = 0
    contents: Contents | None = None
    data: bytes = b""


class Courier:
    def __init__(self, transport: Transport, deadline: float, lend: Lend) -> None:
        """`lend` reads a part of a shard that this worker holds. It may block on the disk."""
        self._transport, self._deadline, self._lend = transport, deadline, lend
        self._codec = Codec[_Request | _Reply](_Request | _Reply)
        self._readers, self._replies = ReadThreads(), deque[_Reply]()
        self._arrived = threading.Semaphore(0)
        """Counts the `_replies`."""
        self._number = 0
        """Of the request that waits for its answer, or else of the next."""
        self._one_at_a_time = threading.Lock()
        transport.take_parcel = self._take

    def fetch(self, order: CopyShards, shard: ShardId, start: int) -> Part | None:
        """None if the source does not hold the shard. Raises `OSError` if it is silent, or if a parcel is lost."""
        with self._one_at_a_time:
            try:
                request = _Request(self._number, self._transport.address, order.seq, shard, start)
                self._transport.send_parcel(order.source, order.address, encode(request))
                return self._gather(order.source)
            finally:
                self._number += 1

    def _gather(self, source: str) -> Part | None:
        data, contents = bytearray(), None
        while True:
            if not wait_awake(lambda seconds: self._arrived.acquire(timeout=seconds), self._deadline):
                raise TimeoutError(f"{source} does not answer.")
            if (reply := self._replies.popleft()).number != self._number:
                continue
            if reply.offset != len(data):
                raise ConnectionError("A parcel was lost.")
            data += reply.data
            contents = contents or reply.contents
            if len(data) >= reply.part_size:
                return Part(memoryview(data), reply.shard_size, contents) if contents else None

    def _take(self, sender: str, parcel: bytes) -> None:
        """The transport calls this with its lock held, so it must not block."""
        match self._codec.decode(parcel):
            case _Request() as request:
                self._readers.start(partial(self._answer, sender, request))
            case _Reply() as reply if reply.number == self._number:
                self._replies.append(reply)
                self._arrived.release()

    def _answer(self, peer: str, request: _Request) -> None:
        send, part = partial(self._transport.send_parcel, peer, request.answer_to), None
        with suppress(Unreadable):
            part = self._lend(request.seq, request.shard, request.start)
        if part is None:
            return send(encode(_Reply(request.number)))
        for offset in range(0, len(part.data), _PARCEL_BYTES):
            data, contents = bytes(part.data[offset : offset + _PARCEL_BYTES]), None if offset else part.contents
            send(encode(_Reply(request.number, offset, len(part.data), part.shard_size, contents, data)))
        return None
