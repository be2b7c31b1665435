"""How much memory this host's workers may use, if --memory does not say."""

import math
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath

import psutil

from unbroken.device.arithmetic import DeviceKind
from unbroken.device.cuda.gpus import visible_gpus

_OWN_CGROUPS, _CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_PLANNED = 0.85
"""The part of a worker's share that plans may fill. They are estimates, and the checker needs room too."""


def worker_share(device: DeviceKind, workers: int) -> int:
    """The default of `--memory`, in bytes."""
    if device == "cpu":
        return memory_share(workers)
    gpus = visible_gpus()
    return int(_PLANNED * gpus.memory / math.ceil(max(workers, 1) / gpus.number))


def memory_share(workers: int) -> int:
    """The bytes of the host's memory for each worker, within its rlimits."""
    total = psutil.virtual_memory().total
    for file in _limit_files():
        with suppress(OSError, ValueError):  # A cgroup with no limit says "max".
            total = min(total, int(file.read_text()))
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    return int(_PLANNED * min([total / max(workers, 1), *(limit for limit in limits if limit > 0)]))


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
