"""Messages that carry an open file from one process of a host to another."""

import array
import socket
from contextlib import suppress

import msgspec

from unbroken.wire.sockets import encode

_LARGEST_MESSAGE = 1 << 16


def send_with_file(link: socket.socket, message: msgspec.Struct, file: int) -> bool:
    """Never blocks. False if the other process has gone, or is too far behind."""
    with suppress(OSError):
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [file]))]
        return bool(link.sendmsg([encode(message)], rights, socket.MSG_DONTWAIT))
    return False


def receive_with_file(link: socket.socket) -> tuple[bytes, int | None]:
    """An empty message if the other process has gone, or if the socket does not block and has nothing."""
    with suppress(OSError):
        data, files, _, _ = socket.recv_fds(link, _LARGEST_MESSAGE, 1)
        return data, next(iter(files), None)
    return b"", None
