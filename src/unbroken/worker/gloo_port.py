"""The port on which Gloo listens for a group's members, and what Gloo gives us no call to do with it."""

import ctypes
import os
import socket
import stat
import struct
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

_SO_ATTACH_FILTER = 26
_DROP_EVERY_PACKET = struct.pack("HBBI", 0x06, 0, 0, 0)  # One BPF instruction: return 0.


@dataclass(frozen=True)
class GlooPort:
    address: tuple[str, int]
    greetings: tuple[bytes, ...]  # The first 8 bytes that Gloo expects from each member.

    @staticmethod
    def parse(published: bytes) -> "GlooPort":
        """Gloo publishes a host name and a sockaddr, each after its length, and then the greetings."""
        start = 16 + struct.unpack_from("N", published)[0]
        end = start + struct.unpack_from("N", published, start - 8)[0]
        port, host = struct.unpack_from("!2xH4s", published, start)
        greetings = tuple(published[at : at + 8] for at in range(end, len(published), 8))
        return GlooPort((socket.inet_ntoa(host), port), greetings)

    def seal(self) -> None:
        """Let nobody else connect. Gloo aborts the process if its listener is shut, so make it deaf."""
        program = ctypes.create_string_buffer(_DROP_EVERY_PACKET)
        for listener in self._sockets(listening=True):
            code = struct.pack("HP", 1, ctypes.addressof(program))
            listener.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, code)

    def stand_in_for_peers(self) -> None:
        """Greet Gloo as each member and leave, which ends its wait for one that will never connect."""
        for greeting in self.greetings:
            with suppress(OSError), socket.create_connection(self.address, timeout=0.1) as line:
                line.sendall(greeting)

    def hang_up(self) -> None:
        """End the accepted connections. Gloo would never close one that has not sent a whole greeting."""
        for line in self._sockets(listening=False):
            with suppress(OSError):
                line.shutdown(socket.SHUT_RDWR)

    def _sockets(self, listening: bool) -> Iterator[socket.socket]:
        # Each is a duplicate, because another thread may close a descriptor and reuse its number.
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):
                if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                    with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as found:
                        listens = found.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
                        if found.getsockname() == self.address and listens == listening:
                            yield found
