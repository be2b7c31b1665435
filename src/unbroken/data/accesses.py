"""Tells which of many files have been read, even by a library in C or by another process. It uses Linux's inotify."""

import ctypes
import os
import struct
from collections.abc import Iterable
from contextlib import suppress

_LIBC = ctypes.CDLL(None, use_errno=True)
_IN_ACCESS, _IN_OPEN, _IN_Q_OVERFLOW = 0x1, 0x20, 0x4000
_EVENT = struct.Struct("iIII")
"""The watch, the kind of event, a cookie, and the length of the file's name, which follows."""


class Accesses:
    """Watches the files' folders, so the reads of every process on this machine count. Raises `OSError` at a limit."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._events = open(_checked(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)), "rb", buffering=0)  # noqa: SIM115
        self._paths: dict[tuple[int, bytes], list[str]] = {}
        """By the folder's watch and the name in it. Several symbolic links may lead to one file."""
        watches: dict[bytes, int] = {}
        for path in paths:
            folder, name = os.path.split(os.fsencode(os.path.realpath(path)))
            if folder not in watches:
                kinds = _IN_ACCESS | _IN_OPEN
                watches[folder] = _checked(_LIBC.inotify_add_watch(self._events.fileno(), folder, kinds))
            self._paths.setdefault((watches[folder], name), []).append(path)

    def take(self) -> set[str]:
        """The files that have been read since the last call. All of them, if the kernel has lost track."""
        read = set[str]()
        with suppress(BlockingIOError):
            while events := os.read(self._events.fileno(), 1 << 16):
                position = 0
                while position < len(events):
                    watch, kind, _, length = _EVENT.unpack_from(events, position)
                    position += _EVENT.size + length
                    read.update(self._paths.get((watch, events[position - length : position].rstrip(b"\0")), ()))
                    if kind & _IN_Q_OVERFLOW:
                        read.update(*self._paths.values())
        return read


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), "inotify failed")
    return result
