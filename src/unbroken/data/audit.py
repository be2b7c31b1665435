"""Passes Python's audit events about files and other processes on to whoever listens.

A hook can never be removed, and Python calls it for every event, `id()` among them. So there is only this one.
"""

import os
import posix
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any
from weakref import WeakMethod, finalize

Listener = Callable[[str, tuple[Any, ...]], None]

TO_OTHER_PROCESSES = frozenset({"socket.connect", "subprocess.Popen", "os.posix_spawn", "os.system", "os.fork"})
NOT_FOUND = "unbroken.not_found"
"""`os.stat` has not found a path, as in `exists`. Python has no event for that."""
STAT = "unbroken.stat"
"""`os.stat` is asked about a path, whether or not it exists."""
FOLLOWED = "unbroken.followed"
"""`os.readlink` has followed a link, as in `resolve`. Nor has Python one for that."""
PART_READ = "unbroken.part_read"
"""With the arguments of `reading_part`."""
LISTINGS = frozenset({"os.listdir", "os.scandir"})
GLOBS = frozenset({"glob.glob", "pathlib.Path.glob", "pathlib.Path.rglob"})
_EVENTS = GLOBS | frozenset(
    {*LISTINGS, "open", "mmap.__new__", "os.rename", NOT_FOUND, STAT, FOLLOWED, PART_READ, *TO_OTHER_PROCESSES}
)
_WRITING = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
"""O_RDWR is not among them, since `numpy.memmap` opens a file that way by default."""

_listeners: list[Listener] = []
_is_muted = ContextVar("is_muted", default=False)


@contextmanager
def listening(listener: Listener) -> Iterator[None]:
    _install_hook()
    _listeners.append(listener)
    usual = os.stat, os.readlink
    os.stat, os.readlink = _stat, _readlink
    try:
        yield
    finally:
        os.stat, os.readlink = usual
        _listeners.remove(listener)


def listen_while_alive(method: Listener) -> None:
    """For as long as the method's object exists. It is not told of `os.stat` and `os.readlink`."""

    def listener(event: str, arguments: tuple[Any, ...]) -> None:
        if alive := reference():
            alive(event, arguments)

    _install_hook()
    reference = WeakMethod(method, lambda _: _listeners.remove(listener))
    _listeners.append(listener)


def report_stats_while_alive(owner: object) -> None:
    """Makes `os.stat` raise its events outside `listening` too."""
    finalize(owner, setattr, os, "stat", posix.stat)
    os.stat = _stat


@contextmanager
def reading_part(path: str = "", start: int = 0, stop: int = 0) -> Iterator[None]:
    """For a reader that says itself which bytes it uses. Without a `path` it pins them too."""
    sys.audit(PART_READ, path, start, stop)
    token = _is_muted.set(True)
    try:
        yield
    finally:
        _is_muted.reset(token)


def path_in(event: str, arguments: tuple[Any, ...]) -> tuple[str, bool] | None:
    """The file of an audit event, and whether it is being written."""
    if event not in ("open", "os.rename") or isinstance(given := arguments[event == "os.rename"], int):
        return None
    return os.path.abspath(os.fsdecode(given)), event == "os.rename" or bool(arguments[2] & _WRITING)


def _stat(path: Any, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> os.stat_result:
    if dir_fd is None:
        sys.audit(STAT, path)
    try:
        return posix.stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    except FileNotFoundError:
        if dir_fd is None:
            sys.audit(NOT_FOUND, path)
        raise


def _readlink(path: Any, *, dir_fd: int | None = None) -> Any:
    target = posix.readlink(path, dir_fd=dir_fd)
    if dir_fd is None:
        link = os.path.abspath(os.fsdecode(path))
        sys.audit(FOLLOWED, link, os.path.normpath(os.path.join(os.path.dirname(link), os.fsdecode(target))))
    return target


@cache
def _install_hook() -> None:
    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _EVENTS and not _is_muted.get():
            token = _is_muted.set(True)  # A listener may look at files itself.
            try:
                for listener in tuple(_listeners):
                    listener(event, arguments)
            finally:
                _is_muted.reset(token)

    sys.addaudithook(hook)
