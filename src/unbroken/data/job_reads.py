"""Hashes the files that `job()` reads. What it makes of them may be in objects that memory.py cannot look into."""

import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from unbroken.data.audit import listening, path_in
from unbroken.data.data_paths import DataPaths
from unbroken.data.hashing import hash_block, regular_status
from unbroken.data.mappings import parse_maps, read_maps
from unbroken.data.modules import module_files
from unbroken.data.names import printable
from unbroken.data.pins import BLOCK_BYTES
from unbroken.job import Job
from unbroken.numerics.digests import keyed

SETTINGS_SUFFIXES = (".json", ".yaml", ".yml", ".toml", ".ini", ".cfg", ".conf", ".gin", ".env")
_SMALL_BYTES, _TINY_BYTES = 16 << 10, 64
"""A small file with one of those suffixes may hold `steps` or a folder, and so may a tiny one with any suffix."""
_MOST_SCRIPTS = 16
"""More Python files than this are a corpus."""
_MOST_BYTES = 256 << 20
"""Of more than this, `job()` has most likely read only headers, or it holds them as arrays, which are pinned."""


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


def hash_reads(job: Job, read: Collection[str], run_directory: str = "") -> dict[str, int]:
    """The hashes of the data files, by their names without their folders.

    Mapped files are left out, since their blocks are pinned as the steps use them.
    """
    may_be_data = DataPaths(job, run_directory).may_be_data
    hashes, total = dict[str, int](), 0
    for size, name, path in _unmapped([path for path in read if not path.endswith(".py") and may_be_data(path)]):
        if (total := total + size) <= _MOST_BYTES and not _has_settings(name, size):
            with suppress(OSError):
                blocks = (hash_block(path, number) for number in range(size // BLOCK_BYTES + 1))
                hashes[name] = keyed(hashes.get(name, 0), *blocks)
    return hashes


def files_of_settings(job: Job, read: Collection[str]) -> list[str]:
    """These are pinned as texts. So are a few Python files that were read but not imported, as for `exec`."""
    paths = list(filter(DataPaths(job).may_be_data, read))
    imported = set(map(os.path.abspath, module_files().values()))
    scripts = [path for path in paths if path.endswith(".py") and path not in imported and "-packages/" not in path]
    others = _unmapped([path for path in paths if not path.endswith(".py")])
    settings = [path for size, name, path in others if _has_settings(name, size)]
    return sorted(settings + scripts if len(scripts) <= _MOST_SCRIPTS else settings)


def _has_settings(name: str, size: int) -> bool:
    return size <= (_SMALL_BYTES if name.endswith(SETTINGS_SUFFIXES) else _TINY_BYTES)


def _unmapped(paths: list[str]) -> list[tuple[int, str, str]]:
    """Each file's size, name and path, the smallest first."""
    mapped = {mapping.inode for mapping in parse_maps(read_maps())} if paths else set()
    statuses = ((path, status) for path in paths if (status := regular_status(path)) and status.st_ino not in mapped)
    return sorted((status.st_size, printable(Path(path).name), path) for path, status in statuses)


def stamps_of_reads(job: Job, read: Collection[str], hashed: Collection[str]) -> list[tuple[int, int]]:
    """The size and the time of each file that was too large to be `hashed`."""
    files = _unmapped([path for path in filter(DataPaths(job).may_be_data, read) if not path.endswith(".py")])
    return [
        (size, os.stat(path).st_mtime_ns) for size, name, path in files if size > _SMALL_BYTES and name not in hashed
    ]
