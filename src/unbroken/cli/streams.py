"""A command's standard streams, whose loss changes neither its work nor its exit status."""

import io
import os
import sys
from contextlib import suppress
from typing import Any, TextIO


class _LossyFile(io.FileIO):
    def write(self, data: Any, /) -> int:
        rest = memoryview(data)
        with suppress(OSError):
            while rest:
                rest = rest[os.write(self.fileno(), rest) :]
        return len(data)


def lossy(descriptor: int) -> TextIO:
    """A stream that drops what it cannot write, as when its terminal has closed or its pipe's reader has exited.

    It has no binary buffer, since Python cannot exit while a stalled reader keeps a thread inside a buffer's lock.
    """
    return io.TextIOWrapper(_LossyFile(descriptor, "w", closefd=False), errors="backslashreplace", line_buffering=True)


def prepare() -> None:
    """A closed stream becomes /dev/null. Otherwise the next file or socket would take its number, and its output."""
    for descriptor, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", errors="replace", closefd=False))
    sys.stderr = lossy(2)
