"""Keeps a process from changing files, for trials that run the job's code on calls that may never come."""

import builtins
import errno
import fcntl
import io
import os
import platform
import resource
import shutil
import stat
import sys
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

import torch

from unbroken.agent.processes.linux import deny_system_calls, map_privately
from unbroken.memory_files import create_memory_file

_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_OPENING = {2: 1, 257: 2}
"""The x86-64 numbers of open and openat, each with the position of its flags."""
_CHANGING = (62, 76, 82, 83, 84, 85, 86, 87, 88, 258, 263, 264, 265, 266, 316, 437)
"""Those of kill, truncate, rename, mkdir, rmdir, creat, link, unlink and symlink, and of their variants."""
_COPIED_BYTES = 64 << 20
_EVENTS = {f"os.{name}" for name in ("kill", "killpg", "link", "mkdir", "remove", "rename", "rmdir", "truncate")}
_EVENTS |= {"os.symlink", "os.system", "os.posix_spawn", "subprocess.Popen"}
"""Python's audit events for the same, and for starting a program that could do it."""


@cache
def confine() -> None:
    """From now on, output and Python's writes to files are discarded. Other changes to files fail, as does `kill`.

    Discarding lets a layer that keeps a log go on to its result. The network stays open, since the data may be there.
    """
    null, discarded = os.open(os.devnull, os.O_RDWR), set[str]()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            mode, link = fcntl.fcntl(descriptor, fcntl.F_GETFL), f"/proc/self/fd/{descriptor}"
            is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
            has_name = "/memfd:" not in os.readlink(link)  # The preflight's own log of calls has none.
            writes = mode & os.O_ACCMODE == os.O_WRONLY or (mode & os.O_APPEND and has_name)
            if descriptor in (1, 2) or (writes and is_file):
                os.dup2(null, descriptor)
            elif is_file and has_name and mode & os.O_ACCMODE == os.O_RDWR:
                _detach(descriptor)
    _detach_mappings()

    def opener(path: str, flags: int) -> int:
        if flags & _WRITING:
            discarded.add(os.path.realpath(os.fsdecode(path)))
            return os.dup(null)
        if os.path.realpath(os.fsdecode(path)) in discarded:  # Its old contents would give a sound job a wrong result.
            raise OSError(errno.EROFS, "What was written to this file was discarded", path)
        return os.open(path, flags)

    builtins.open = io.open = partial(io.open, opener=opener)  # type: ignore[assignment]
    torch.save = partial(_save_through_python, torch.save)
    if platform.machine() == "x86_64":
        with suppress(OSError):  # The kernel may lack seccomp.
            deny_system_calls(_CHANGING, _OPENING, _WRITING)
            return
    # Fewer counts can be judged this way, since no file can be opened at all. But none is harmed.
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
    sys.addaudithook(_deny_changes)


def _save_through_python(save: Callable[..., None], obj: object, f: Any, *more: Any, **options: Any) -> None:
    """Given a path, `torch.save` opens it in C++, which would fail."""
    with open(f, "wb") if isinstance(f, str | os.PathLike) else nullcontext(f) as file:
        save(obj, file, *more, **options)


def _detach(descriptor: int) -> None:
    """Replaces an open file with a copy, or if it is large, makes it read-only."""
    with (
        open(f"/proc/self/fd/{descriptor}", "rb", buffering=0) as file,
        open(create_memory_file("copy"), "r+b") as copy,
    ):
        if is_small := os.fstat(descriptor).st_size <= _COPIED_BYTES:
            shutil.copyfileobj(file, copy)
        (other := copy if is_small else file).seek(os.lseek(descriptor, 0, os.SEEK_CUR))
        other.flush()
        os.dup2(other.fileno(), descriptor)


def _detach_mappings() -> None:
    """Keeps this process's writes to mapped files, as `numpy.memmap` makes them, in its own memory."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, mode, offset, _, _, *path = line.split(maxsplit=5)
        if mode == b"rw-s" and path and os.path.isfile(path[0]):
            start, end = (int(address, 16) for address in addresses.split(b"-"))
            soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
            with suppress(OSError, ValueError), open(path[0], "rb") as file:
                if soft != resource.RLIM_INFINITY:  # Unlike a shared mapping, a private one counts.
                    resource.setrlimit(resource.RLIMIT_DATA, (soft + end - start, hard))
                map_privately(start, end - start, file.fileno(), int(offset, 16))


def _deny_changes(event: str, _: object) -> None:
    if event in _EVENTS:
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))
