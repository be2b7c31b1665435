"""Large tensors get the pages of earlier ones. The test needs a process with the settings of malloc of a worker."""

import random
import resource
import subprocess
import sys

import psutil
import pytest
import torch

from tests.support.harness import PATIENCE, ROOT
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.cpu import device
from unbroken.device.interface import get_device
from unbroken.numerics.new_memory import filled_with

MIB = 1 << 20


@pytest.mark.skipif(device._pages is None, reason="needs a C compiler")
def test_pages_are_reused_within_the_old_peak_and_are_given_back() -> None:
    command = [sys.executable, "-m", __name__]
    subprocess.run(command, env=warm_environment(Arithmetic()), cwd=ROOT, timeout=PATIENCE, check=True)


def _new(mib: float) -> torch.Tensor:
    return torch.empty(int(mib * MIB), dtype=torch.uint8)


def _check() -> None:
    cpu, process, draw = get_device("cpu"), psutil.Process(), random.Random(0)
    assert _new(40).fill_(7).add(1).min() == 8
    before = process.memory_info().rss

    def extra_mib() -> float:
        return (process.memory_info().rss - before) / MIB

    cpu.recycle_memory(True)
    for _ in range(60):
        first = _new(draw.uniform(33, 48)).fill_(7)
        second = first + 1
        assert first.min() == first.max() == 7 and second.min() == 8
        del first, second
    assert 64 < extra_mib() < 2 * 48 + 8
    assert _new(40)[20 * MIB] in (7, 8), "a new mapping would hold zeros"
    with filled_with(3):
        assert _new(40)[20 * MIB] == 3

    cpu.recycle_memory(True)
    _new(40).fill_(1)
    cpu.recycle_memory(True)
    assert 32 < extra_mib() < 48, "a step keeps only what the step before has needed"
    cpu.recycle_memory(False)
    _new(40).fill_(1)
    assert extra_mib() < 8


def _check_limits() -> None:
    cpu, process = get_device("cpu"), psutil.Process()
    before = process.memory_info().data
    limit = (before + 60 * MIB, resource.RLIM_INFINITY)
    resource.setrlimit(resource.RLIMIT_DATA, limit)
    cpu.recycle_memory(True)
    for _ in range(3):
        _new(50).fill_(1)

    # A limit that comes too late to be seen makes a move fail.
    resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
    cpu.recycle_memory(True)
    resource.setrlimit(resource.RLIMIT_DATA, (process.memory_info().data + 41 * MIB, resource.RLIM_INFINITY))
    _new(40).fill_(1)
    resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
    cpu.recycle_memory(True)
    _new(40).fill_(1)
    assert _new(40)[20 * MIB] == 0, "no page may move after that"


if __name__ == "__main__":
    _check()
    _check_limits()
