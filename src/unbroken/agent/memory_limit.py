"""How much memory this host's workers may use, if --memory does not say."""

import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath

import psutil

_OWN_CGROUPS, _CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")


def memory_share(workers: int) -> int:
    """The default of `--memory`, in bytes. It is 85% of a worker's share or rlimit, since plans are estimates."""
    total = psutil.virtual_memory().total
    for file in _limit_files():
        with suppress(OSError, ValueError):  # A cgroup with no limit says "max".
            total = min(total, int(file.read_text()))
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    return int(0.85 * min([total / max(workers, 1), *(limit for limit in limits if limit > 0)]))


def _limit_files() -> Iterator[Path]:
    """Those of this process's cgroup and of all above it. A container limits the root, and Slurm a job below it."""
    with suppress(OSError):
        for line in _OWN_CGROUPS.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            cgroup = PurePosixPath(name.lstrip("/"))
            for folder in (cgroup, *cgroup.parents):
                if not controllers:  # Version 2.
                    yield _CGROUP_ROOT / folder / "memory.max"
                elif "memory" in controllers.split(","):
                    yield _CGROUP_ROOT / "memory" / folder / "memory.limit_in_bytes"
