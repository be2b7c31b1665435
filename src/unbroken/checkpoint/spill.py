"""Holds copies of shards and of the state in temporary files, which take none of a worker's memory.

The disk may hang at any call, and the thread that has made that call goes on when the disk does. So nobody closes a
file: it closes when its last extent has been freed, and its last reader or writer has left.
"""

import errno
import mmap
import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, TypeVar

import psutil

from unbroken.checkpoint.shards import join
from unbroken.checkpoint.store.base import PIECE_BYTES, Data, Unreadable, in_pieces
from unbroken.comm.optional_work import OUT_OF_FILES, Late, Work, begin, in_background
from unbroken.device.interface import get_device

T = TypeVar("T")

MIN_BYTES = 64 << 10  # A smaller shard is not worth the disk.
_DISK_RESERVE = 256 << 20
_MEMORY_RESERVE = 256 << 20
_SHORTAGES = (errno.ENOMEM, *OUT_OF_FILES)
"""A read that fails with one of these may succeed later."""


class SpillFile:
    """One temporary file for any number of extents. It is open only from the first write until nothing holds it."""

    def __init__(self) -> None:
        self._lock, self._opening = threading.Lock(), threading.Lock()
        self._file: IO[bytes] | None = None
        self._holds = self._end = 0

    def reserve(self, size: int) -> "Extent":
        """Does not use the disk. The caller must `free` the extent."""
        with self._lock:
            start = self._end + -self._end % mmap.ALLOCATIONGRANULARITY
            self._holds, self._end = self._holds + 1, start + size
        return Extent(self, start, size)

    @contextmanager
    def descriptor(self, extent: "Extent") -> Iterator[int]:
        """Keeps the file open meanwhile. Raises `Unreadable` if the extent has been freed."""
        with self._lock:
            if extent.is_freed:
                raise Unreadable
            self._holds += 1
        try:
            with self._opening:
                self._file = self._file or tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
            yield self._file.fileno()
        finally:
            self._let_go(may_wait=False)

    def free(self, extent: "Extent", may_wait: bool) -> None:
        with self._lock:
            was_freed, extent.is_freed = extent.is_freed, True
        if not was_freed:
            self._let_go(may_wait)

    def _let_go(self, may_wait: bool) -> None:
        with self._lock:
            self._holds -= 1
            if self._holds:
                return
            file, self._file, self._end = self._file, None, 0
        if file and may_wait:
            file.close()
        elif file:
            in_background("free", file.close, or_here=True)


class Extent:
    """A range of bytes in a `SpillFile`."""

    def __init__(self, file: SpillFile, start: int, size: int) -> None:
        self.file, self.start, self.size = file, start, size
        self.is_freed = False

    def write(self, parts: Iterable[Any], offset: int = 0, progress: Callable[[], None] = lambda: None) -> int:
        """Returns the offset after the last part. It may block on the disk, and raises `OSError` or `Unreadable`."""
        with self.file.descriptor(self) as descriptor:
            for piece in (piece for part in parts for piece in in_pieces(memoryview(part))):
                if offset + len(piece) > self.size:
                    raise OSError("The data is longer than was announced.")
                if os.pwrite(descriptor, piece, self.start + offset) != len(piece):
                    raise OSError("The disk is full.")
                offset += len(piece)
                progress()
        return offset


Payload = Data | Extent


class Spiller:
    """Uses the local disk for a caller that must not wait for long, in case the disk hangs.

    A write is given up after `patience` seconds without progress. While that one hangs, no other is begun.
    """

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self._late: dict[str, Work[Any]] = {}
        """By the thread's name."""

    def spill(self, parts: Sequence[Any], file: SpillFile | None = None) -> Payload:
        """Returns the bytes if the disk is full or hangs, since exceeding --memory beats losing a checkpoint.

        Losing the worker is worse still, so this raises `MemoryError` if the host has too little left.
        """
        size = sum(map(len, parts))
        if size < MIN_BYTES:
            return join(parts)
        extent = (file or SpillFile()).reserve(size)
        if self.try_to_write(extent, parts) is not None:
            return extent
        free(extent)
        is_in_memory = len(parts) == 1 and isinstance(parts[0], Data)
        if not is_in_memory and get_device("cpu").available_memory() < size + _MEMORY_RESERVE:
            raise MemoryError("Neither this host's TMPDIR nor its memory has room for a shard.")
        return join(parts)

    def try_to_write(self, extent: Extent, parts: Iterable[Any], offset: int = 0) -> int | None:
        """Like `Extent.write`. None if that hangs or fails. Another thread takes the `parts`, which may raise too."""
        if any(not work.done() for work in list(self._late.values())):
            return None
        with suppress(Exception):
            return self._await("spill", begin("spill", partial(extent.write, parts, offset)), self._patience)
        return None

    def read(self, data: Payload, patience: float) -> Data:
        """Like the function `read`. Raises `Late` if the disk hangs."""
        if isinstance(data, Data):
            return data
        if not ((last := self._late.get("unspill")) and not last.done()):
            with suppress(Late):
                return self._await("unspill", begin("unspill", lambda _: read(data), or_here=True), patience)
        raise Late("A shard that waits in this host's TMPDIR cannot be read: that disk does not answer.")

    def _await(self, name: str, work: Work[T], patience: float) -> T:
        try:
            return work.outcome(patience)
        except Late:
            self._late[name] = work
            raise


def to_disk(parts: Iterable[Any], size: int, file: SpillFile) -> Payload:
    """Like `Spiller.spill`, for a thread that may wait. Raises `OSError`."""
    if size < MIN_BYTES:
        return join(list(parts))
    extent = file.reserve(size)
    try:
        extent.write(parts)
    except BaseException:
        free(extent)
        raise
    return extent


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
    """A large extent is mapped, so that it need not be in memory all at once. Raises `Unreadable`."""
    if isinstance(data, Data):
        return data
    try:
        with data.file.descriptor(data) as descriptor:
            if data.size > 2 * PIECE_BYTES:
                return memoryview(mmap.mmap(descriptor, data.size, access=mmap.ACCESS_READ, offset=data.start))
            if len(whole := os.pread(descriptor, data.size, data.start)) == data.size:
                return whole
    except OSError as error:
        if error.errno in _SHORTAGES:
            raise
    except ValueError:
        pass  # The file is too short for the mapping.
    raise Unreadable


def read_part(data: Payload, start: int, size: int) -> tuple[Data, int]:
    """Returns up to `size` bytes from `start` on, and the size of the whole. Raises `Unreadable`."""
    if isinstance(data, Data):
        return memoryview(data)[start : start + size], len(data)
    size = min(size, data.size - start)
    with suppress(OSError), data.file.descriptor(data) as descriptor:
        if size > 0 and len(part := os.pread(descriptor, size, data.start + start)) == size:
            return part, data.size
    raise Unreadable


def free(*payloads: Payload, may_wait: bool = False) -> None:
    """It may be repeated. Unless the caller `may_wait` for the disk, another thread deletes an unused file."""
    for payload in payloads:
        if isinstance(payload, Extent):
            payload.file.free(payload, may_wait)
