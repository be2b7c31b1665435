"""Operations on Gloo's listening port that Gloo has no call for: blocking it, and cancelling pending connections."""

import ctypes
import os
import socket
import stat
import struct
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

# Linux's numbers, which Python lacks.
_SO_ATTACH_FILTER, _SO_DETACH_FILTER, _SO_PEERNAME, _TCP_ESTABLISHED, _TCP_SYN_SENT = 26, 27, 28, 1, 2
_DROP_EVERY_PACKET = struct.pack("HBBI", 0x06, 0, 0, 0)  # One BPF instruction: return 0.
_TCP_INFO = struct.Struct("BxB5xI")  # Its state, its retransmissions in a row, and their timeout in microseconds.


@dataclass(frozen=True)
class GlooPort:
    address: tuple[str, int]
    greetings: tuple[bytes, ...]  # The first 8 bytes that Gloo expects from each member.

    @staticmethod
    def parse(published: bytes) -> "GlooPort":
        """Gloo publishes a host name and a sockaddr, each after its length, and then the greetings."""
        start = 16 + struct.unpack_from("N", published)[0]
        end = start + struct.unpack_from("N", published, start - 8)[0]
        greetings = tuple(published[at : at + 8] for at in range(end, len(published), 8))
        return GlooPort(_address(published[start:end]), greetings)

    def seal(self) -> None:
        """Blocks new connections with a packet filter. Gloo would abort the process if its listener were closed."""
        program = ctypes.create_string_buffer(_DROP_EVERY_PACKET)
        self._set_option(_SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))

    def unseal(self) -> None:
        self._set_option(_SO_DETACH_FILTER, struct.pack("i", 0))

    def _set_option(self, option: int, value: bytes) -> None:
        for found in _sockets():
            with suppress(OSError):
                listens = found.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
                if listens and found.getsockname() == self.address:
                    found.setsockopt(socket.SOL_SOCKET, option, value)

    def stand_in_for_peers(self) -> None:
        """Greet Gloo as each member and leave, which ends its wait for one that will never connect."""
        with suppress(OSError):
            for greeting in self.greetings:
                with socket.create_connection(self.address, timeout=0.1) as line:
                    line.sendall(greeting)


def hang_up_dialling(ports: list[GlooPort]) -> None:
    """End this process's unanswered attempts to connect to `ports`, which would last for minutes."""
    addresses = {port.address for port in ports}
    for found in _sockets():
        with suppress(OSError):
            dialling = found.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_SYN_SENT
            if dialling and _address(found.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, 16)) in addresses:
                found.shutdown(socket.SHUT_RDWR)


def is_stalled(ports: list[GlooPort], seconds: float) -> bool:
    """Whether a connection from or to one of `ports` has been sending one packet again for about so long.

    TCP doubles its timeout at each try, so that is about the time spent. A slow link or a frozen peer is no stall.
    """
    addresses = {port.address for port in ports}
    for found in _sockets():
        with suppress(OSError):
            info = found.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            state, tries, timeout = _TCP_INFO.unpack(info)
            is_unanswered = state == _TCP_ESTABLISHED and tries > 1 and timeout > seconds * 1e6
            if is_unanswered and addresses & {found.getsockname(), found.getpeername()}:
                return True
    return False


def _address(sockaddr: bytes) -> tuple[str, int]:
    port, host = struct.unpack_from("!2xH4s", sockaddr)
    return socket.inet_ntoa(host), port


def _sockets() -> Iterator[socket.socket]:
    """Duplicates of this process's sockets, because another thread may close one and reuse its number."""
    # Unless told that a socket is non-blocking, Python may switch its mode, which the original shares.
    kind = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                continue
            duplicate = os.dup(descriptor)
            try:
                found = socket.socket(socket.AF_INET, kind, 0, duplicate)
            except OSError:  # It is no longer a socket. socket.fromfd would leak the duplicate here.
                os.close(duplicate)
                continue
            with found:
                yield found
