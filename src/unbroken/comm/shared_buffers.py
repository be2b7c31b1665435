"""Messages between the workers of one host, through shared memory, with no thread in between.

Each sender has its own buffer for each receiver. It copies a message's data there, and sends the header over a Unix
socket. The receiver copies the data out, and notes in the buffer how many messages it has read. Neither ever waits for
the other or takes a lock, so a frozen or dead peer can at worst fill its own buffer. A message that does not fit is
refused, and the caller sends it through ZeroMQ.
"""

import mmap
import os
import select
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

import numpy

_BUFFER_BYTES = 4 << 20
"""Only the pages that have been used take memory. A sender starts at the front whenever all has been read."""
_LARGEST_HEADER = 1 << 15
_PLACE = struct.Struct("<qq")
"""Precedes each header: the offset and the length of the message's data. The length is -1 if it has none."""
_START = 64
"""Where data begins. The buffer's first word is the number of messages that the receiver has read."""


def _path(folder: str, worker: str) -> str:
    return f"{folder}/{worker}.m"


class _Buffer:
    def __init__(self, file: int) -> None:
        """The memory is unmapped when this object is dropped."""
        self.bytes = numpy.frombuffer(mmap.mmap(file, _BUFFER_BYTES), numpy.uint8)
        self.read = self.bytes[:8].view(numpy.uint64).data


class Sender:
    """Sends to one worker of this host. Raises OSError if it cannot connect."""

    def __init__(self, folder: str, peer: str) -> None:
        with ExitStack() as on_failure, open(os.memfd_create("unbroken-messages"), "wb") as file:
            self._socket = on_failure.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            self._socket.setblocking(False)
            self._socket.connect(_path(folder, peer))
            file.truncate(_BUFFER_BYTES)
            self._buffer = _Buffer(file.fileno())
            socket.send_fds(self._socket, [b"buffer"], [file.fileno()])
            on_failure.pop_all()
        self._sent, self._end = 0, _START
        self.touched = _START
        """Bytes of the buffer that have been used, and so take memory."""

    def send(self, header: bytes, data: Any = None, growth: int = _BUFFER_BYTES) -> bool:
        """Never blocks. False if the message was not sent. Otherwise the receiver can read it already.

        `touched` grows by at most `growth` bytes.
        """
        start = _START if self._buffer.read[0] == self._sent else self._end
        end = start if data is None else start + len(data)
        if end > min(self.touched + growth, _BUFFER_BYTES) or len(header) > _LARGEST_HEADER:
            return False
        self.touched = max(self.touched, end)
        if data is not None:
            self._buffer.bytes[start:end] = numpy.frombuffer(data, numpy.uint8)
        try:
            self._socket.send(_PLACE.pack(start, -1 if data is None else end - start) + header, socket.MSG_NOSIGNAL)
        except OSError:
            return False
        self._sent, self._end = self._sent + 1, end
        return True

    def close(self) -> None:
        """What has been sent can still be read."""
        self._socket.close()


class Receiver:
    """Receives from all workers of this host. Raises OSError if it cannot listen. The folder is private."""

    def __init__(self, folder: str, me: str) -> None:
        with ExitStack() as on_failure:
            self._listener = on_failure.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            self._listener.setblocking(False)
            self._listener.bind(_path(folder, me))
            self._listener.listen(socket.SOMAXCONN)
            self._poller = select.epoll()
            on_failure.pop_all()
        self._poller.register(self._listener, select.EPOLLIN)
        self._sockets: dict[int, socket.socket] = {}
        self._buffers: dict[int, _Buffer] = {}
        """Both by the socket's descriptor."""

    def fileno(self) -> int:
        """Readable while a message is waiting."""
        return self._poller.fileno()

    def receive(self) -> Iterator[tuple[bytes, list[Any]]]:
        """All that has been sent so far: each header, and a list with its data if it has any."""
        for ready, _ in self._poller.poll(0):
            for descriptor in self._accept() if ready == self._listener.fileno() else [ready]:
                try:
                    yield from self._read(descriptor)
                except BlockingIOError:
                    continue
                except (OSError, ValueError, IndexError, struct.error):
                    pass  # The messages' numbers will show what was lost.
                self._poller.unregister(descriptor)
                self._sockets.pop(descriptor).close()
                self._buffers.pop(descriptor, None)

    def _accept(self) -> list[int]:
        accepted = []
        with suppress(OSError):
            while True:
                connection = self._listener.accept()[0]
                connection.setblocking(False)
                self._poller.register(connection, select.EPOLLIN)
                self._sockets[connection.fileno()] = connection
                accepted.append(connection.fileno())
        return accepted

    def _read(self, descriptor: int) -> Iterator[tuple[bytes, list[Any]]]:
        """Raises BlockingIOError when it has read all, and returns only if the sender has closed the connection."""
        connection = self._sockets[descriptor]
        if descriptor not in self._buffers:
            with open(socket.recv_fds(connection, _START, 1)[1][0], "rb") as file:
                self._buffers[descriptor] = _Buffer(file.fileno())
        buffer, read = self._buffers[descriptor], 0
        try:
            while message := connection.recv(_PLACE.size + _LARGEST_HEADER):
                (start, length), read = _PLACE.unpack_from(message), read + 1
                yield message[_PLACE.size :], [] if length < 0 else [buffer.bytes[start : start + length].copy().data]
        finally:
            buffer.read[0] += read  # After a system call, so that no processor lets this store overtake the copies.
