"""Holds a checkpoint's unwritten shards in temporary files when memory is short."""

import tempfile
import threading
from contextlib import suppress
from typing import IO

Payload = bytes | IO[bytes]

_MIN_BYTES = 64 << 10  # A smaller shard is not worth a file.


class Spiller:
    """Moves shards to the local disk. Training waits at most `timeout` seconds for a disk that hangs."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._writing = threading.Thread()

    def spill(self, data: Payload) -> Payload:
        """Returns a file, or the bytes if the disk is full or slow: exceeding --memory beats losing a checkpoint."""
        if not isinstance(data, bytes) or len(data) < _MIN_BYTES or self._writing.is_alive():
            return data
        stored: list[Payload] = [data]
        self._writing = threading.Thread(target=_write, args=(data, stored), name="spill", daemon=True)
        self._writing.start()
        self._writing.join(self._timeout)
        return stored[-1]


def read(data: Payload) -> bytes:
    if isinstance(data, bytes):
        return data
    data.seek(0)
    return data.read()


def free(data: Payload) -> None:
    """Deletes the file, if there is one. This may block on the disk."""
    if not isinstance(data, bytes):
        with suppress(OSError):
            data.close()


def _write(data: bytes, stored: list[Payload]) -> None:
    with suppress(OSError):
        file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        if file.write(data) == len(data):
            stored.append(file)
