"""The limits on this process's memory. A container limits the root cgroup, and Slurm or systemd one below it."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

_OWN_CGROUPS, _CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_UNLIMITED = 1 << 60
"""Version 1 gives a huge number where version 2 says "max"."""


class _Names(NamedTuple):
    """What one version of cgroups calls its files, and the lines of memory.stat for the page cache."""

    folder: str
    limit: str
    usage: str
    page_cache: tuple[str, ...]


_VERSION_1 = _Names(
    "memory", "memory.limit_in_bytes", "memory.usage_in_bytes", ("total_active_file", "total_inactive_file")
)
_VERSION_2 = _Names("", "memory.max", "memory.current", ("active_file", "inactive_file"))


def memory_limits() -> list[int]:
    """In bytes, of this process's cgroup and of all above it."""
    return [limit for limit, _, _ in _limited()]


def free_memory() -> list[int]:
    """What each of those can still give. The kernel drops the page cache before it kills a process."""
    free = []
    for limit, folder, names in _limited():
        with suppress(OSError, ValueError, KeyError):
            statistics = dict(line.split() for line in (folder / "memory.stat").read_text().splitlines())
            page_cache = sum(int(statistics[name]) for name in names.page_cache)
            free.append(limit - int((folder / names.usage).read_text()) + page_cache)
    return free


def _limited() -> Iterator[tuple[int, Path, _Names]]:
    for folder, names in _cgroups():
        with suppress(OSError, ValueError):
            if (limit := int((folder / names.limit).read_text())) < _UNLIMITED:
                yield limit, folder, names


def _cgroups() -> Iterator[tuple[Path, _Names]]:
    with suppress(OSError):
        for line in _OWN_CGROUPS.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if controllers and "memory" not in controllers.split(","):
                continue
            names, cgroup = _VERSION_1 if controllers else _VERSION_2, PurePosixPath(name.lstrip("/"))
            for folder in (cgroup, *cgroup.parents):
                yield _CGROUP_ROOT / names.folder / folder, names
