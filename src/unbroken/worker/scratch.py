"""The local disk, where a save's copy waits when memory is short. Training does not wait long for a jammed one."""

import tempfile
import threading
from contextlib import suppress
from typing import IO

Stored = bytes | IO[bytes]

_SMALL = 64 << 10
"""Bytes that are not worth a file."""


class Scratch:
    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._writing = threading.Thread()

    def put(self, data: Stored) -> Stored:
        """A file, or the bytes again if the disk is full or slow. More memory than planned beats no save."""
        if not isinstance(data, bytes) or len(data) < _SMALL or self._writing.is_alive():
            return data
        stored: list[Stored] = [data]
        self._writing = threading.Thread(target=_write, args=(data, stored), name="scratch", daemon=True)
        self._writing.start()
        self._writing.join(self._patience)
        return stored[-1]


def read(data: Stored) -> bytes:
    if isinstance(data, bytes):
        return data
    data.seek(0)
    return data.read()


def free(data: Stored) -> None:
    """This too may wait for the disk."""
    if not isinstance(data, bytes):
        with suppress(OSError):
            data.close()


def _write(data: bytes, stored: list[Stored]) -> None:
    with suppress(OSError):
        file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        if file.write(data) == len(data):
            stored.append(file)
