"""Messages between the workers of one host, through shared memory, with no thread in between.

Each sender has its own buffer for each receiver. It copies a message's data there, and sends the header over a
Unix socket. The receiver copies the data out, and notes in the buffer how many messages it is done with. Neither ever
waits for the other or takes a lock, so a frozen or dead peer can at worst fill its own buffer. A message that does not
fit is refused, and the caller sends it through a socket.

Data that lies in shared memory already is not copied at all: its file's descriptor travels with the header.
"""

import mmap
import select
import socket
import struct
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from operator import attrgetter
from typing import Any

import numpy

from unbroken.device.shared_memory import Loan, Place
from unbroken.memory_files import create_memory_file

_BUFFER_BYTES = 4 << 20
"""Only the pages that have been used take memory. A sender starts at the front whenever there is room."""
_LARGEST_MESSAGE = 1 << 15
_PLACE = struct.Struct("<qq")
"""Precedes each header: the offset of the message's data, and its length or -1 if it has none."""
_ELSEWHERE = -2
"""In place of a length: the offset is within the file whose descriptor comes with the header."""
_DESCRIPTOR = struct.Struct("i")
_RIGHTS_BYTES = socket.CMSG_LEN(_DESCRIPTOR.size)
_START = 64
"""Where data begins. The buffer's first word is the number of messages that the receiver is done with."""


def _path(folder: str, worker: str) -> str:
    return f"{folder}/{worker}.m"


class _Buffer:
    def __init__(self, file: int) -> None:
        """The memory is unmapped when this object is dropped."""
        self.bytes = numpy.frombuffer(mmap.mmap(file, _BUFFER_BYTES), numpy.uint8)
        self.read = self.bytes[:8].view(numpy.uint64).data
        self.taken = 0
        """On the receiver: what `read` is about to be."""

    def take(self, start: int, length: int) -> list[Any]:
        """For the receiver: a list with a copy of the next message's data, if it has any."""
        self.taken += 1
        return [] if length < 0 else [self.bytes[start : start + length].copy().data]


class Sender:
    """Sends to one worker of this host. Raises OSError if it cannot connect."""

    def __init__(self, folder: str, peer: str) -> None:
        with ExitStack() as on_failure, open(create_memory_file("unbroken-messages"), "wb") as file:
            self._socket = on_failure.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            self._socket.setblocking(False)
            self._socket.connect(_path(folder, peer))
            file.truncate(_BUFFER_BYTES)
            self._buffer = _Buffer(file.fileno())
            socket.send_fds(self._socket, [b"buffer"], [file.fileno()])
            on_failure.pop_all()
        self._sent = 0
        self._unread: deque[range] = deque()
        """The places of the messages that the receiver may still need, oldest first."""
        self.touched = _START
        """Bytes of the buffer that have been used, and so take memory."""

    def send(self, header: bytes, data: Any = None, growth: int = _BUFFER_BYTES) -> bool:
        """Never blocks. False if the message was not sent. Otherwise the receiver can read it already.

        `touched` grows by at most `growth` bytes.
        """
        if isinstance(data, Place):
            return self._post(_PLACE.pack(data.offset, _ELSEWHERE) + header, [data.descriptor])
        length = -1 if data is None else len(data)
        place = self._find_room(max(length, 1))
        if not place or place.stop > self.touched + growth:
            return False
        self.touched = max(self.touched, place.stop)
        if data is not None:
            self._buffer.bytes.data[place.start : place.start + length] = data
        if not self._post(_PLACE.pack(place.start, length) + header):
            return False
        self._sent += 1
        self._unread.append(place)
        return True

    def close(self) -> None:
        """What has been sent can still be read."""
        self._socket.close()

    def _post(self, message: bytes, descriptors: Sequence[int] = ()) -> bool:
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, _DESCRIPTOR.pack(one)) for one in descriptors]
        with suppress(OSError):
            return len(message) <= _LARGEST_MESSAGE and bool(
                self._socket.sendmsg([message], rights, socket.MSG_NOSIGNAL)
            )
        return False

    def _find_room(self, size: int) -> range | None:
        """The first gap of this size between the unread messages. Each place starts a cache line."""
        while self._unread and len(self._unread) > self._sent - self._buffer.read[0]:
            self._unread.popleft()
        start, size = _START, size + -size % _START
        for place in sorted(self._unread, key=attrgetter("start")):
            if start + size <= place.start:
                break
            start = place.stop
        return range(start, start + size) if start + size <= _BUFFER_BYTES else None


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
        buffer = self._buffers[descriptor]
        try:
            while (received := connection.recvmsg(_LARGEST_MESSAGE, _RIGHTS_BYTES, socket.MSG_CMSG_CLOEXEC))[0]:
                message, rights = received[:2]
                start, length = _PLACE.unpack_from(message)
                if length == _ELSEWHERE:
                    yield message[_PLACE.size :], [Loan(Place(_DESCRIPTOR.unpack(rights[0][2])[0], start))]
                else:
                    yield message[_PLACE.size :], buffer.take(start, length)
        finally:
            buffer.read[0] = buffer.taken  # Only now, since the last system call has ordered the copies before it.
