"""The interface that every store implements, and the validation of paths that the backends share."""

import ctypes
import errno
import mmap
from collections.abc import Iterator
from typing import NamedTuple, Protocol

from unbroken.errors import Damaged, UnbrokenError

OWNER_BYTES = 4096
PIECE_BYTES = 8 << 20
"""A larger object is read, hashed and written this many bytes at a time."""

Data = bytes | memoryview

_LIBC, _MADV_POPULATE_READ = ctypes.CDLL(None, use_errno=True), 22


class StoreError(UnbrokenError):
    """The store is slow, full, unreachable or denies access. A write that raised this may still have happened."""


class NoRoom(StoreError):
    """The store is full, or acts as if it were. Deleting something may help."""


class Denied(StoreError):
    """The store has answered that the keys, the bucket or the object are wrong."""


class OverQuota(NoRoom):
    """A quota is used up. Unlike a disk, it may be exceeded by far, so that deleting a small file makes no room."""


class NoHardLinks(StoreError):
    """The directory's file system cannot create a file only if it is absent."""


class Unreadable(Exception):
    """The data that was to be written is in a local file that cannot be read. That is no fault of the store."""


class Owner(NamedTuple):
    """The run that a store must hold. A path may come to name another run's files, or a mount point with none."""

    record: str  # A file at the root, which has the run's id within its first `OWNER_BYTES`.
    id: str

    def check(self, start_of_record: bytes | None, location: str) -> None:
        if start_of_record is None:
            advice = "check that it exists, is mounted and may be read"
            raise StoreError(f"{location} has no {self.record}, so it is not the run's directory; {advice}.")
        if f'"{self.id}"'.encode() not in start_of_record:
            raise StoreError(f"{location} now holds another run; put this run's directory back, or stop this run.")


class Store(Protocol):
    """A run's files, by paths like `a/b/c` from the run's root. Safe to share between threads."""

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        """Reads an object. None only if it is certainly absent. Raises `Damaged` if it exceeds `limit` bytes."""

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        """Like `get`, for the bytes from `start` up to `stop`. Raises `Damaged` unless the object has `size` bytes."""

    def put(self, path: str, data: Data) -> bool | None:
        """Writes or replaces an object atomically. It is durable on return.

        Returns True if the request had to be repeated. The first one may then still arrive, and undo a later `put`.
        """

    def create(self, path: str, data: bytes) -> bool:
        """Like `put`, but returns False if the object exists. Either way, the stored object is durable on return.

        The existing object may come from the caller's own earlier call, whose reply was lost.
        """

    def list(self, prefix: str) -> list[str]:
        """The sorted paths of all objects at any depth in the folder `prefix` ("" is the root)."""

    def delete(self, path: str, *more: str) -> None:
        """Removes those of the objects that exist, in any order. The removals are durable on return."""


def path_parts(path: str, location: str) -> list[str]:
    """Splits a path into names, and rejects one that leaves the store. Paths come from manifests, so are untrusted."""
    names = path.split("/")
    # ledger/older_hosts.py needs these two spaces.
    is_printable = path.replace("\N{NO-BREAK SPACE}", " ").replace("\N{NARROW NO-BREAK SPACE}", " ").isprintable()
    if not is_printable or any(name in ("", ".", "..") for name in names):
        raise Damaged(f"{path!r} is not a path inside {location}. Restore the file that names it.")
    return names


def folder_parts(prefix: str, location: str) -> list[str]:
    return path_parts(prefix.removesuffix("/"), location) if prefix else []


def check_size(path: str, location: str, size: int, limit: int | None) -> None:
    if limit is not None and size > limit:
        raise Damaged(f"{path} in {location} has {size} bytes, but should have at most {limit}.")


def check_exact_size(path: str, location: str, size: int, expected: int) -> None:
    if size != expected:
        raise Damaged(
            f"{path} in {location} has {size} bytes instead of {expected}. Put the file back, or go back to an older "
            "checkpoint on purpose with --from-save STEP."
        )


def in_pieces(data: Data) -> Iterator[memoryview]:
    """If the data is a mapped file, the pages of each piece leave this process's memory again. Raises `Unreadable`."""
    view = memoryview(data)
    for start in range(0, len(view), PIECE_BYTES):
        yield read_in(view[start : start + PIECE_BYTES])
        if isinstance(view.obj, mmap.mmap):
            view.obj.madvise(mmap.MADV_DONTNEED)


def read_in(data: Data) -> memoryview:
    """Call it before a mapped file is touched, which would turn a read error into SIGBUS. Raises `Unreadable`."""
    if isinstance((view := memoryview(data)).obj, mmap.mmap):
        import numpy  # Only a worker gets here, and a host's main process does without it.

        address = numpy.frombuffer(view, numpy.uint8).ctypes.data
        start, size = address - address % mmap.PAGESIZE, len(view) + address % mmap.PAGESIZE
        failed = _LIBC.madvise(ctypes.c_void_p(start), ctypes.c_size_t(size), _MADV_POPULATE_READ)
        if failed and ctypes.get_errno() == errno.EFAULT:  # Linux before 5.14 says EINVAL.
            raise Unreadable
    return view
