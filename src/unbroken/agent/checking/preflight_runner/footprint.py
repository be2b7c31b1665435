"""Predicts how much memory a worker needs before it holds any layer."""

import resource
from collections.abc import Sequence
from typing import Any

import psutil

from unbroken.agent.checking.preflight_runner.code_pages import BLOCK, Block
from unbroken.agent.checking.preflight_runner.layer_probes import Probed
from unbroken.agent.checking.preflight_runner.subprocesses import RESERVED_BYTES
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.preflight.profile import JobProfile

_RUNTIME_BYTES = 40 << 20  # What a worker's sockets, threads and kernels add to a process that has loaded the job.


def worker_footprint(loaded: Any, found: Sequence[Probed], memory: int) -> int:
    """`JobProfile.footprint`. `loaded` is the `memory_info` of a process that has just loaded the job."""
    if (device := default_device()).runs_ahead:
        return device.process_bytes
    libraries = max(loaded.shared, *(probed.libraries for probed in found))
    further_blocks = len(code_blocks(found)) - max(len(probed.code) for probed in found)
    resident = loaded.rss - loaded.shared + _RUNTIME_BYTES + libraries + further_blocks * BLOCK
    return int(max(resident, reserved_bytes(memory, loaded.data, loaded.vms)))


def refuse_unless_the_host_has_room(profile: JobProfile, host_memory: int) -> None:
    """For a worker with a GPU, whose plan covers only that. Call it in a process that has loaded the job.

    Whatever else it keeps on the host gives way: checkpoints and the state from before an update get what is left.
    """
    loaded = psutil.Process().memory_info()
    needed = loaded.rss - loaded.shared + _RUNTIME_BYTES + max(layer.load for layer in profile.layers)
    if needed > host_memory:
        raise Refused(
            f"Beside its GPU, each worker needs {needed >> 20:,} MiB of the host's memory for the job and its data, "
            f"and has {host_memory >> 20:,} MiB. Lower --workers, or let the data set read its examples from files."
        )


def code_blocks(found: Sequence[Probed]) -> frozenset[Block]:
    return frozenset[Block]().union(*(probed.code for probed in found))


def reserved_bytes(memory: int, data: int, addresses: int) -> int:
    """How many bytes of `memory` the process's rlimits put out of reach. Rlimits also count untouched mappings."""
    limits = (
        (resource.getrlimit(resource.RLIMIT_DATA)[0], data),
        (resource.getrlimit(resource.RLIMIT_AS)[0], addresses),
    )
    rooms = [limit - mapped - RESERVED_BYTES for limit, mapped in limits if limit != resource.RLIM_INFINITY]
    return memory - min([memory, *rooms])
