"""Gives freed memory back to the system after state has been moved.

Workers keep what they free, since the next step needs it again. But state arrives in small frames and ends up in large
tensors, which malloc does not put in the holes that the frames leave.
"""

import ctypes
from contextlib import suppress
from pathlib import Path

import psutil

_WORTHWHILE = 32 << 20
"""The planner allows for smaller holes, and a trim also gives up the pages that the next step's activations need."""


def trim_after(freed: int) -> None:
    if freed >= _WORTHWHILE:
        with suppress(AttributeError):  # Only glibc has it.
            ctypes.CDLL(None).malloc_trim(ctypes.c_size_t(0))


def available_memory() -> int:
    """Bytes that this host, or its container, can still give without swapping."""
    available = int(psutil.virtual_memory().available)
    with suppress(OSError, ValueError, KeyError):  # There is no such group, or its limit is "max".
        group = Path("/sys/fs/cgroup")
        limit, used = (int((group / name).read_text()) for name in ("memory.max", "memory.current"))
        statistics = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
        available = min(available, limit - used + int(statistics["inactive_file"]))
    return available
