"""Holds a checkpoint's unwritten shards in temporary files when memory is short."""

import errno
import mmap
import os
import queue
import tempfile
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import IO, Any

from unbroken.checkpoint.shards import join
from unbroken.checkpoint.store.base import PIECE_BYTES, Data, Unreadable, in_pieces

Payload = Data | IO[bytes]

_MIN_BYTES = 64 << 10  # A smaller shard is not worth a file.


class Spiller:
    """Moves shards to the local disk. Training waits at most `timeout` seconds for a disk that hangs."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._writing = threading.Thread()

    def spill(self, parts: Sequence[Any]) -> Payload:
        """Returns a file, or the bytes if the disk is full or hangs: exceeding --memory beats losing a checkpoint."""
        if sum(map(len, parts)) < _MIN_BYTES or self._writing.is_alive():
            return join(parts)
        news = queue.SimpleQueue[IO[bytes] | bool]()
        self._writing = threading.Thread(target=_write, args=(parts, news), name="spill", daemon=True)
        self._writing.start()
        with suppress(queue.Empty):
            while (latest := news.get(timeout=self._timeout)) is True:
                pass
            self._writing.join()
            if latest is not False:
                return latest
        return join(parts)


def read(data: IO[bytes]) -> Data:
    """A large file is mapped, so that it need not be in memory all at once. Raises `Unreadable`."""
    try:
        if (size := os.fstat(data.fileno()).st_size) > 2 * PIECE_BYTES:
            return memoryview(mmap.mmap(data.fileno(), 0, access=mmap.ACCESS_READ))
        # Without the file's position, which an earlier read that hung may still move.
        if len(whole := os.pread(data.fileno(), size, 0)) == size:
            return whole
    except OSError as error:
        if error.errno == errno.ENOMEM:
            raise
    raise Unreadable


def free(data: Payload) -> None:
    """Deletes the file, if there is one. That takes a thread, since it may block on the disk."""
    if not isinstance(data, Data):
        threading.Thread(target=_close, args=(data,), name="free", daemon=True).start()


def _close(file: IO[bytes]) -> None:
    with suppress(OSError):
        file.close()


def _write(parts: Sequence[Any], news: "queue.SimpleQueue[IO[bytes] | bool]") -> None:
    """Reports True after each piece, and at the end the file, or False."""
    try:
        file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        for piece in (piece for part in parts for piece in in_pieces(memoryview(part))):
            if file.write(piece) != len(piece):
                raise OSError("The disk is full.")
            news.put(True)
        news.put(file)
    except OSError:
        news.put(False)
