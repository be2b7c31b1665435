"""Holds a checkpoint's unwritten shards in temporary files, which take none of a worker's memory."""

import errno
import mmap
import os
import queue
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, Any

import psutil

from unbroken.checkpoint.shards import join
from unbroken.checkpoint.store.base import PIECE_BYTES, Data, Unreadable, in_pieces
from unbroken.comm.system import REAL_SYSTEM

Payload = Data | IO[bytes]

MIN_BYTES = 64 << 10  # A smaller shard is not worth a file.
_DISK_RESERVE = 256 << 20


class Spiller:
    """Moves shards to the local disk. A caller waits at most `timeout` seconds for a disk that hangs."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._hung: threading.Thread | None = None

    def spill(self, parts: Sequence[Any]) -> Payload:
        """Returns a file, or the bytes if the disk is full or hangs: exceeding --memory beats losing a checkpoint."""
        return (sum(map(len, parts)) >= MIN_BYTES and self.try_to_spill(parts)) or join(parts)

    def try_to_spill(self, parts: Iterable[Any], into: IO[bytes] | None = None) -> IO[bytes] | None:
        """None if the disk is full or hangs. Another thread takes the `parts`, which may raise `OSError` to give up.

        They go to the file `into` from its present position on, or else to a new one.
        """
        if self._hung and self._hung.is_alive():
            return None
        news = queue.SimpleQueue[IO[bytes] | bool]()
        writing = REAL_SYSTEM.start("spill", partial(_write_and_report, parts, into, news))
        with suppress(queue.Empty):
            while (latest := news.get(timeout=self._timeout)) is True:
                pass
            writing.join()
            if latest is not False:
                return latest
        self._hung = writing
        return None


def to_disk(parts: Iterable[Any], size: int) -> Payload:
    """Like `Spiller.spill`, for a thread that may wait. Raises `OSError`."""
    return join(list(parts)) if size < MIN_BYTES else _write(parts, lambda: None)


def free_bytes() -> int:
    return shutil.disk_usage(tempfile.gettempdir()).free


def has_room_for(size: int, leaving: int) -> bool:
    """For a copy that the run can do without."""
    return free_bytes() > size + max(leaving, _DISK_RESERVE)


def disk_is_memory() -> bool:
    """Whether temporary files take the host's memory, as they do where /tmp is a tmpfs."""
    folder = Path(tempfile.gettempdir()).resolve()
    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    return next((kinds[path] for path in (folder, *folder.parents) if path in kinds), "") in ("tmpfs", "ramfs")


def read(data: Payload) -> Data:
    """A large file is mapped, so that it need not be in memory all at once. Raises `Unreadable`."""
    if isinstance(data, Data):
        return data
    try:
        if (size := os.fstat(data.fileno()).st_size) > 2 * PIECE_BYTES:
            return memoryview(mmap.mmap(data.fileno(), 0, access=mmap.ACCESS_READ))
        # Without the file's position, which an earlier read that hung may still move.
        if len(whole := os.pread(data.fileno(), size, 0)) == size:
            return whole
    except OSError as error:
        if error.errno == errno.ENOMEM:
            raise
    except ValueError:
        pass  # Another thread has closed the file.
    raise Unreadable


def read_part(data: Payload, start: int, size: int) -> tuple[Data, int]:
    """Returns up to `size` bytes from `start` on, and the size of the whole. Raises `Unreadable`."""
    if isinstance(data, Data):
        return memoryview(data)[start : start + size], len(data)
    with suppress(OSError, ValueError):
        if part := os.pread(data.fileno(), size, start):
            return part, os.fstat(data.fileno()).st_size
    raise Unreadable


def free(*payloads: Payload) -> None:
    """Deletes the files among them. That takes a thread, since it may block on the disk."""
    if files := [payload for payload in payloads if not isinstance(payload, Data)]:
        REAL_SYSTEM.start("free", partial(_close, files))


def _close(files: Sequence[IO[bytes]]) -> None:
    for file in files:
        with suppress(OSError):
            file.close()


def _write_and_report(
    parts: Iterable[Any], into: IO[bytes] | None, news: "queue.SimpleQueue[IO[bytes] | bool]"
) -> None:
    """Reports True after each piece, and at the end the file, or False."""
    try:
        news.put(_write(parts, lambda: news.put(True), into))
    except OSError:
        news.put(False)


def _write(parts: Iterable[Any], after_piece: Callable[[], None], into: IO[bytes] | None = None) -> IO[bytes]:
    file = into or tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
    for piece in (piece for part in parts for piece in in_pieces(memoryview(part))):
        if file.write(piece) != len(piece):
            raise OSError("The disk is full.")
        after_piece()
    return file
