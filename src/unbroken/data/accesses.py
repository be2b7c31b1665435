"""Tells which files have been read, even by a library in C or by another process. It uses Linux's inotify.

It watches folders, so the reads of every process on this machine count. Reaching a limit of inotify raises `OSError`.
"""

import ctypes
import os
import struct
from collections.abc import Iterable
from contextlib import suppress

_LIBC = ctypes.CDLL(None, use_errno=True)
_IN_ACCESS, _IN_MODIFY, _IN_CLOSE_NOWRITE, _IN_OPEN, _IN_CREATE = 0x1, 0x2, 0x10, 0x20, 0x100
_IN_Q_OVERFLOW, _IN_ISDIR = 0x4000, 0x40000000
_WRITES = _IN_MODIFY | _IN_CREATE
_EVENT = struct.Struct("iIII")
"""The watch, the kind of event, a cookie, and the length of the file's name, which follows."""


class FolderAccesses:
    def __init__(self, folders: Iterable[str], with_writes: bool = False) -> None:
        self.written: set[str] = set()
        """All the files that have been written so far, if it watches `with_writes`."""
        self._ever_read: set[str] = set()
        self._events = open(_checked(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)), "rb", buffering=0)  # noqa: SIM115
        kinds = _IN_ACCESS | _IN_OPEN | (_WRITES | _IN_CLOSE_NOWRITE) * with_writes
        self._folders = {
            _checked(_LIBC.inotify_add_watch(self._events.fileno(), os.fsencode(folder), kinds)): folder
            for folder in folders
        }

    def take(self) -> set[str] | None:
        """The files that have been read since the last call. None if the kernel has lost track.

        Mapping a file shows only as opening it. So that counts too, unless the file has only ever been written.
        """
        read, opened, has_all = set[str](), set[str](), True
        with suppress(BlockingIOError):
            while events := os.read(self._events.fileno(), 1 << 16):
                position = 0
                while position < len(events):
                    watch, kind, _, length = _EVENT.unpack_from(events, position)
                    position += _EVENT.size + length
                    has_all &= not kind & _IN_Q_OVERFLOW
                    if length and not kind & _IN_ISDIR:
                        name = os.fsdecode(events[position - length : position].rstrip(b"\0"))
                        path = os.path.join(self._folders[watch], name)
                        (self.written if kind & _WRITES else opened if kind & _IN_OPEN else read).add(path)
        read |= {path for path in opened if path in self._ever_read or path not in self.written}
        self._ever_read |= read
        return read if has_all else None


class FileAccesses:
    def __init__(self, paths: Iterable[str]) -> None:
        self._paths: dict[str, list[str]] = {}
        """By the real path, since several symbolic links may lead to one file."""
        for path in paths:
            self._paths.setdefault(os.path.realpath(path), []).append(path)
        self._accesses = FolderAccesses(set(map(os.path.dirname, self._paths)))

    def take(self) -> list[str]:
        """The files that have been read since the last call. All of them, if the kernel has lost track."""
        read = self._accesses.take()
        return [path for real in (self._paths if read is None else read) for path in self._paths.get(real, ())]


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), "inotify failed")
    return result
