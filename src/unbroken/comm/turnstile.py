"""Makes ZeroMQ accept one connection at a time, for which it has no option.

Its thread accepts one whenever epoll reports the listening socket. With EPOLLONESHOT, epoll reports it only once, until
we ask again. Other callers wait in the kernel's backlog meanwhile, where they take no descriptor.
"""

import ctypes
import platform
import re
import select
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_EPOLL_CTL_MOD = 3
_EPOLL_EVENT = struct.Struct("=IQ" if platform.machine() == "x86_64" else "@IQ")
_WATCHED = re.compile(r"^tfd: +(\d+) events: +\w+ data: +(\w+)", re.MULTILINE)
"""A line of /proc/PID/fdinfo: a descriptor that an epoll watches, and the value that it reports for it."""
_LIBC = ctypes.CDLL(None)


class Turnstile:
    """Use it only while the listening socket is open."""

    def __init__(self, epoll: int, listening: int, value: int) -> None:
        self._epoll, self._listening = epoll, listening
        self._event = _EPOLL_EVENT.pack(select.EPOLLIN | select.EPOLLONESHOT, value)
        self._backlog = select.poll()
        self._backlog.register(listening, select.POLLIN)
        self.admit_one()

    def admit_one(self) -> bool:
        """Lets the next caller in, now or whenever it comes. Returns whether one was waiting."""
        was_waiting = bool(self._backlog.poll(0))
        _LIBC.epoll_ctl(self._epoll, _EPOLL_CTL_MOD, self._listening, self._event)
        return was_waiting


def install_turnstile(is_the_listener: Callable[[int], bool]) -> Turnstile | None:
    """None if no epoll of this process is seen to watch such a descriptor."""
    for details in Path("/proc/self/fdinfo").glob("*"):
        with suppress(OSError):  # It has been closed.
            for descriptor, value in _WATCHED.findall(details.read_text()):
                if is_the_listener(int(descriptor)):
                    return Turnstile(int(details.name), int(descriptor), int(value, 16))
    return None
