"""The two ends of one connection between workers, over a socket that never blocks.

A link carries records in one direction. A record is a header and a frame of tensor data, which may be empty. On the
wire it has three parts: the two lengths, the frame and the header. Between hosts each part is encrypted, so no room is
made for a record until its lengths have proved genuine. A link that breaks raises `OSError`, and is then of no use.
"""

import socket
import struct
import time
from collections import deque
from contextlib import suppress
from typing import Any, NamedTuple

import numpy

from unbroken.comm.encryption import GREETING_BYTES, PROLOGUE, TAG_BYTES, Cipher, Handshake
from unbroken.comm.sockets import LARGEST_FRAME

_LENGTHS = struct.Struct("<II")
_BYTES_PER_TURN = 4 << 20
"""A link stops after this many, and goes on in the next call. So a large transfer does not hold up the heartbeats."""
_BYTES_PER_WRITE = 1 << 20
_LEAST_RECORD_BYTES = 4 << 10
"""What a short record counts towards those limits."""


class Record(NamedTuple):
    header: Any
    frame: Any = b""


def _room(size: int) -> memoryview:
    """Unlike a bytearray, this is not filled with zeros first."""
    return numpy.empty(size, numpy.uint8).data


class OutgoingLink:
    def __init__(self, line: socket.socket, secret: bytes | None, introduction: bytes = b"") -> None:
        """`line` may still be connecting. Without a `secret` nothing is encrypted, and no `introduction` is sent."""
        self.line, self.opened_at, self._introduction = line, time.monotonic(), introduction
        self._handshake = Handshake(secret) if secret else None
        self._answer = b""
        self._cipher: Cipher | None = None
        self._unsent = [memoryview(self._handshake.greet())] if self._handshake else []
        """The rest of the greeting, or of the records that have left the queue."""

    @property
    def is_connecting(self) -> bool:
        return not self.is_open and bool(self._unsent)

    @property
    def is_open(self) -> bool:
        return self._handshake is None

    def read(self) -> None:
        """Call it when the socket is readable. The other end sends only its answer to the greeting."""
        with suppress(BlockingIOError):
            self._answer += (data := self.line.recv(GREETING_BYTES))
            is_another_program = not PROLOGUE.startswith(self._answer[: len(PROLOGUE)])
            if not data or is_another_program or self._handshake is None:
                raise ConnectionResetError
            if len(self._answer) >= GREETING_BYTES:
                self._cipher, self._handshake = self._handshake.finish(self._answer), None
                self._unsent = self._encode(Record(self._introduction))  # Proves that the greeting was no replay.

    def write(self, queue: deque[Record]) -> bool:
        """Sends records from the front of the queue. Returns whether to call again once the socket is writable."""
        sent = 0
        with suppress(BlockingIOError):
            while sent < _BYTES_PER_TURN and (self._unsent or (queue and self.is_open)):
                self._unsent = self._unsent or self._encode_some(queue)
                count = self.line.sendmsg(self._unsent, (), socket.MSG_NOSIGNAL)
                sent += max(count, _LEAST_RECORD_BYTES)
                while self._unsent and count >= len(self._unsent[0]):
                    count -= len(self._unsent.pop(0))
                if self._unsent:
                    self._unsent[0] = self._unsent[0][count:]
                    break
        return bool(self._unsent or (queue and self.is_open))

    def _encode_some(self, queue: deque[Record]) -> list[memoryview]:
        """Short records are written together, so that they share packets."""
        parts, size = [], 0
        while queue and size < _BYTES_PER_WRITE:
            record = queue.popleft()
            parts += self._encode(record)
            size += max(len(record.header) + len(record.frame), _LEAST_RECORD_BYTES)
        return parts

    def _encode(self, record: Record) -> list[memoryview]:
        lengths = _LENGTHS.pack(len(record.frame), len(record.header))
        parts = [memoryview(part) for part in (lengths, record.frame, record.header)]
        if self._cipher is None:
            return parts
        rest = encrypted = _room(sum(len(part) + TAG_BYTES for part in parts))
        for part in parts:
            size = len(part) + TAG_BYTES
            self._cipher.encrypt(part, rest[:size])
            rest = rest[size:]
        return [encrypted]


class IncomingLink:
    def __init__(self, line: socket.socket, secret: bytes | None) -> None:
        """Without a `secret` nothing is encrypted."""
        self.line, self.opened_at = line, time.monotonic()
        self.is_trusted = secret is None
        """Whether the other end has proved that it has the secret, or need not."""
        self.introduction: bytes | None = None if secret else b""
        """The header of an encrypted link's first record, which says who is at the other end."""
        self.has_advanced = False
        """Whether any byte has arrived since the owner last cleared this."""
        self._secret, self._tag_bytes = secret, TAG_BYTES if secret else 0
        self._cipher: Cipher | None = None
        self._lengths: tuple[int, ...] = ()
        """Of the frame and the header that are being read. Empty while the lengths themselves are."""
        self._buffer, self._filled = _room(GREETING_BYTES if secret else _LENGTHS.size), 0

    @property
    def is_within_record(self) -> bool:
        return bool(self._lengths)

    def read(self, records: list[Record]) -> None:
        """Appends the records that have arrived, also those before an error."""
        received = 0
        with suppress(BlockingIOError):
            while received < _BYTES_PER_TURN:
                if not (count := self.line.recv_into(self._buffer[self._filled :])):
                    raise ConnectionResetError
                received += max(count, _LEAST_RECORD_BYTES)
                self._filled += count
                self.has_advanced = True
                is_drained = self._filled < len(self._buffer)
                self._decode(records)
                if is_drained:
                    break
        if self.line.family == socket.AF_INET:
            self._quieten()

    def _quieten(self) -> None:
        """Has Linux acknowledge a record's packets together, and wake no thread before the record is whole."""
        self.line.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)  # Linux forgets this after a pause.
        missing = self._body_bytes - self._filled if self._lengths else 1
        self.line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, min(missing, _BYTES_PER_WRITE))

    @property
    def _body_bytes(self) -> int:
        return sum(self._lengths) + len(self._lengths) * self._tag_bytes

    def _decode(self, records: list[Record]) -> None:
        """A record's buffer has room for the next one's lengths too, which saves a system call."""
        lengths_bytes = _LENGTHS.size + self._tag_bytes
        if self._lengths and self._filled >= (end := self._body_bytes):
            middle = self._lengths[0] + self._tag_bytes
            frame, header = self._decrypted(self._buffer[:middle]), self._decrypted(self._buffer[middle:end])
            if self.introduction is None:
                self.introduction = bytes(header)
            else:
                records.append(Record(header, frame))
            self._buffer, self._lengths = memoryview(bytearray(self._buffer[end:])), ()
            self._filled -= end
        if self._filled < len(self._buffer):
            return
        if self._secret and self._cipher is None:
            answer, self._cipher = Handshake(self._secret).answer(bytes(self._buffer))
            self.line.sendall(answer, socket.MSG_NOSIGNAL)
        else:
            self._lengths, self.is_trusted = _LENGTHS.unpack(self._decrypted(self._buffer)), True
            if max(self._lengths) > LARGEST_FRAME:
                raise ConnectionAbortedError
        self._buffer, self._filled = _room(self._body_bytes + lengths_bytes), 0

    def _decrypted(self, part: memoryview) -> memoryview:
        if self._cipher is None:
            return part
        self._cipher.decrypt(part, plain := _room(len(part) - TAG_BYTES))
        return plain
