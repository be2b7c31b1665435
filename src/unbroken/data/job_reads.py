"""Hashes the files that `job()` reads. What it makes of them may be in objects that memory.py cannot look into."""

import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from unbroken.data.audit import listening, path_in
from unbroken.data.data_paths import DataPaths
from unbroken.data.hashing import hash_block, regular_status
from unbroken.data.mappings import parse_maps, read_maps
from unbroken.data.names import printable
from unbroken.data.pins import BLOCK_BYTES
from unbroken.job import Job
from unbroken.numerics.digests import keyed

_SETTINGS = (".json", ".yaml", ".yml", ".toml", ".ini", ".cfg", ".conf", ".gin", ".env")
_SMALL_BYTES, _TINY_BYTES = 16 << 10, 64
"""A small file with one of those suffixes may hold `steps` or a folder, and so may a tiny one with any suffix."""
_MOST_BYTES = 256 << 20
"""Of more than this, `job()` has most likely read only headers, or it holds them as arrays, which are pinned."""


class JobReads(NamedTuple):
    """Hashes, by the files' names without their folders. A job with a cache reads other files at its second load."""

    data: dict[str, int]
    settings: dict[str, int]
    """These may change, but a start then loads the recorded steps again."""


@contextmanager
def noting_reads() -> Iterator[set[str]]:
    """Goes around the loading of the job. On exit, the set has the paths that were opened only for reading."""
    read, written = set[str](), set[str]()

    def note(event: str, arguments: tuple[Any, ...]) -> None:
        if found := path_in(event, arguments):
            (written if found[1] else read).add(found[0])

    with listening(note):
        yield read
    read -= written


def hash_reads(job: Job, read: Collection[str], run_directory: str = "") -> JobReads:
    """Mapped files are left out, since their blocks are pinned as the steps use them."""
    may_be_data = DataPaths(job, run_directory).may_be_data
    paths = [path for path in read if not path.endswith(".py") and may_be_data(path)]
    mapped = {mapping.inode for mapping in parse_maps(read_maps())} if paths else set()
    statuses = ((path, regular_status(path)) for path in paths)
    files = sorted((one.st_size, Path(path).name, path) for path, one in statuses if one and one.st_ino not in mapped)
    found, total = JobReads({}, {}), 0
    for size, name, path in files:
        if (total := total + size) > _MOST_BYTES:
            found.settings[printable(path)] = keyed(size, os.stat(path).st_mtime_ns)
            continue
        is_setting = size <= (_SMALL_BYTES if name.endswith(_SETTINGS) else _TINY_BYTES)
        table, name = found.settings if is_setting else found.data, printable(name)
        with suppress(OSError):
            table[name] = keyed(table.get(name, 0), *(hash_block(path, n) for n in range(size // BLOCK_BYTES + 1)))
    return found
