"""Hashes a data file, or one block of it. A *stamp* spares the reading: it names one state of one copy of a file."""

import os
import re
import stat
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

import xxhash

from unbroken.data.mappings import Mapping
from unbroken.data.names import printable
from unbroken.data.pins import BLOCK_BYTES
from unbroken.numerics.digests import keyed

CLOCK_SECONDS = 2.0
"""Two changes within this time may give a file the same times, on the coarsest of file systems."""
_DIRTY_SECONDS = 40.0
"""A write through a mapping sets the file's times only if its page is clean. Linux cleans a page within this time."""
_ARROW_FINGERPRINT = re.compile(rb'"fingerprint": "[0-9a-f]{16}(_\d+_of_\d+)?"')
"""Hugging Face's `datasets` writes it into a cache's header. It depends on the source's path and modification time."""


def regular_status(path: str) -> os.stat_result | None:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError, ValueError):
        return status if stat.S_ISREG((status := os.stat(path)).st_mode) else None
    return None


def stamp_of(status: os.stat_result, is_cheap_to_hash: bool) -> int:
    """0 if the file could change without getting another stamp."""
    age = abs(time.time() - status.st_ctime)
    if age < CLOCK_SECONDS or (is_cheap_to_hash and (age < _DIRTY_SECONDS or status.st_dev in _memory_devices())):
        return 0
    return keyed(status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)


def hash_block(path: str, block: int) -> int:
    return _hash(_read_block(path, block), path, block)


def hash_listing(folder: str) -> int | None:
    """None if the folder is gone. Hidden files are other programs'."""
    with suppress(OSError):
        return keyed(*sorted(printable(name) for name in os.listdir(folder) if not name.startswith(".")))
    return None


def hash_mapped_block(mapping: Mapping, block: int) -> int:
    """For a file that has been replaced or deleted since it was mapped: the mapping still shows the old one."""
    first, mapped_end = block * BLOCK_BYTES, mapping.offset + mapping.end - mapping.start
    try:
        data = bytearray(_read_block(mapping.path, block))
    except FileNotFoundError:
        data = bytearray(min(BLOCK_BYTES, mapped_end - first))
    start, end = max(first, mapping.offset), min(first + len(data), mapped_end)
    if start < end:
        with open("/proc/self/mem", "rb", buffering=0) as memory:  # A bad page gives an error here, and not SIGBUS.
            address = mapping.start + start - mapping.offset
            data[start - first : end - first] = os.pread(memory.fileno(), end - start, address)
    return _hash(data, mapping.path, block)


def _read_block(path: str, block: int) -> bytes:
    with open(path, "rb") as file:
        file.seek(block * BLOCK_BYTES)
        return file.read(max(min(BLOCK_BYTES, os.fstat(file.fileno()).st_size - file.tell()), 0))


def _hash(data: bytes | bytearray, path: str, block: int) -> int:
    if block == 0 and path.endswith(".arrow"):
        data = _ARROW_FINGERPRINT.sub(b"", data, count=1)
    return xxhash.xxh3_64_intdigest(data) or 1  # 0 stands for `WRITTEN`.


@cache
def _memory_devices() -> set[int]:
    """Those of tmpfs, whose pages are never cleaned."""
    mounts = (line.split() for line in Path("/proc/self/mountinfo").read_bytes().splitlines() if b" - tmpfs " in line)
    return {os.makedev(*map(int, fields[2].split(b":"))) for fields in mounts}
