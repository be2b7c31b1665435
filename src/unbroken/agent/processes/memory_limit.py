"""How much memory this host's workers may use, if --memory does not say."""

import math
import resource

import psutil

from unbroken.device import cgroups
from unbroken.device.arithmetic import DeviceKind
from unbroken.device.cuda.gpus import visible_gpus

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
    total = min([psutil.virtual_memory().total, *cgroups.memory_limits()])
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    return int(_PLANNED * min([total / max(workers, 1), *(limit for limit in limits if limit > 0)]))
