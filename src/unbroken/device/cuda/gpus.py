"""Finds this host's GPUs, and gives each process one of them. It needs no PyTorch, and starts no driver."""

import json
import os
import subprocess
import sys
from functools import cache
from typing import NamedTuple

from unbroken.device.cuda import driver
from unbroken.errors import Refused

_VISIBLE = "CUDA_VISIBLE_DEVICES"
_PATIENCE_SECONDS = 120


class Gpus(NamedTuple):
    """The visible GPUs, which are all of one kind."""

    number: int
    name: str
    memory: int
    """Of each, in bytes."""


@cache
def visible_gpus() -> Gpus:
    """Raises `Refused` if there is none, or if they are of several kinds."""
    command = [sys.executable, "-I", "-S", driver.__file__]
    try:
        found = json.loads(subprocess.run(command, capture_output=True, check=True, timeout=_PATIENCE_SECONDS).stdout)
    except subprocess.SubprocessError:
        found = "this host's NVIDIA driver hangs or crashes"
    if isinstance(found, str):
        raise Refused(f"--device cuda needs an NVIDIA GPU, and {found}.")
    if len(names := sorted({name for name, _ in found})) > 1:
        raise Refused(f"Unlike GPUs give unlike bits, so list only one kind in {_VISIBLE}: {' or '.join(names)}.")
    return Gpus(len(found), names[0], min(memory for _, memory in found))


def take_gpu(turn: int, gpus: int) -> None:
    """Makes the GPU whose turn it is `cuda:0` in this process. Call it before the driver starts.

    PyTorch's current device belongs to a thread, and the job's code may name `cuda:0`. So the order of the GPUs changes
    instead. The others stay visible.
    """
    if first := turn % gpus:
        listed = os.environ[_VISIBLE].split(",")[:gpus] if _VISIBLE in os.environ else list(map(str, range(gpus)))
        os.environ[_VISIBLE] = ",".join(listed[first:] + listed[:first])
