"""Opens the TCP and Unix sockets between workers, none of which blocks, and sets their options."""

import errno
import random
import socket
from contextlib import ExitStack, suppress

from unbroken.comm.settings import Settings
from unbroken.comm.sockets import SocketTimeouts, cannot_listen

_BUFFER_BYTES = 4 << 20
"""A message that fits is handed over at once, without waking each side repeatedly."""


class Streams:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.timeouts = SocketTimeouts.for_deadline(settings.deadline)

    def listen(self) -> tuple[socket.socket, str]:
        """A socket on a free port, and the address at which others reach it."""
        settings = self._settings
        ports = range(settings.ports[0], settings.ports[1] + 1) if settings.ports else range(1)
        for port in random.SystemRandom().sample(ports, min(len(ports), 1000)):
            try:
                listener = socket.create_server((settings.bind, port), backlog=4096)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise cannot_listen(settings, error) from None
            else:
                listener.setblocking(False)
                self._set_options(listener)  # The connections that it accepts inherit them.
                return listener, f"{settings.advertise}:{listener.getsockname()[1]}"
        raise cannot_listen(settings, None)

    def listen_nearby(self, name: str) -> socket.socket | None:
        """A Unix socket for this host's workers."""
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with suppress(OSError):  # The path may be too long.
            if self._settings.folder:
                listener.bind(f"{self._settings.folder}/{name}")
                listener.listen(socket.SOMAXCONN)
                return listener
        listener.close()
        return None

    def accept(self, listener: socket.socket) -> socket.socket:
        line = listener.accept()[0]
        line.setblocking(False)
        # Linux grows the receive buffer to hold the low-water mark, and keeps it so. SO_RCVBUF is usually limited to
        # 208 KiB, and would stop Linux from growing the buffer further.
        for mark in (_BUFFER_BYTES, 1):
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
        return line

    def dial(self, address: str) -> socket.socket:
        """Begins to connect to IP:PORT."""
        host, _, port = address.rpartition(":")
        if not (port.isdecimal() and len(port) <= 5 and int(port) < 1 << 16):
            raise OSError(f"{address!r} has no port")
        socket.inet_pton(socket.AF_INET, host)  # Anything else would be looked up as a name, which may block.
        line = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._set_options(line)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * self.timeouts.unacknowledged))
        return _connecting(line, (host, int(port)))

    def dial_nearby(self, path: str) -> socket.socket:
        line = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        line.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        return _connecting(line, path)

    def _set_options(self, line: socket.socket) -> None:
        line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in {
            socket.TCP_NODELAY: 1,
            socket.TCP_KEEPIDLE: self.timeouts.keepalive,
            socket.TCP_KEEPINTVL: self.timeouts.keepalive,
            socket.TCP_KEEPCNT: self.timeouts.keepalive_probes,
        }.items():
            line.setsockopt(socket.IPPROTO_TCP, option, value)


def _connecting(line: socket.socket, address: str | tuple[str, int]) -> socket.socket:
    with ExitStack() as on_failure:
        on_failure.enter_context(line)
        if (code := line.connect_ex(address)) not in (0, errno.EINPROGRESS):
            raise OSError(code, f"Cannot connect to {address}")
        on_failure.pop_all()
    return line
