"""Keeps a process from changing files, for trials that run the job's code on calls that may never come."""

import builtins
import fcntl
import io
import os
import platform
import stat
from contextlib import suppress
from functools import cache, partial

from unbroken.agent.linux import deny_system_calls

_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_OPENING = {2: 1, 257: 2}
"""The x86-64 numbers of open and openat, each with the position of its flags."""
_CHANGING = (62, 76, 82, 83, 84, 85, 86, 87, 88, 258, 263, 264, 265, 266, 316, 437)
"""Those of kill, truncate, rename, mkdir, rmdir, creat, link, unlink and symlink, and of their variants."""


@cache
def confine() -> None:
    """From now on, output and Python's writes to files are discarded. Other changes to files fail, as does `kill`.

    Discarding lets a layer that keeps a log go on to its result. The network stays open, since the data may be there.
    """
    null = os.open(os.devnull, os.O_RDWR)
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            writes = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY
            if descriptor in (1, 2) or (writes and stat.S_ISREG(os.fstat(descriptor).st_mode)):
                os.dup2(null, descriptor)

    def opener(path: str, flags: int) -> int:
        return os.dup(null) if flags & _WRITING else os.open(path, flags)

    builtins.open = io.open = partial(io.open, opener=opener)  # type: ignore[assignment]
    if platform.machine() == "x86_64":
        with suppress(OSError):  # The kernel may lack seccomp.
            deny_system_calls(_CHANGING, _OPENING, _WRITING)
