"""A worker's heap reuses the hole that one layer's gradient leaves for the next layer's."""

import ctypes
import random
import subprocess
import sys
from functools import partial

import pytest
import torch
from torch import nn

from tests.support.harness import PATIENCE, ROOT
from unbroken import Job
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole
from unbroken.numerics.samples import Sampler
from unbroken.numerics.step import Step

LAYERS, WIDTH, MICRO_BATCHES = 100, 384, 3
_LIBC = ctypes.CDLL(None)


class _Statistics(ctypes.Structure):
    _fields_ = (("before", ctypes.c_size_t * 8), ("free", ctypes.c_size_t), ("after", ctypes.c_size_t))


@pytest.mark.skipif(not hasattr(_LIBC, "mallinfo2"), reason="It needs glibc 2.33.")
def test_the_recordings_of_spot_checks_pin_no_holes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=0")  # A user's own setting must not undo ours.
    command, environment = [sys.executable, "-m", "tests.worker.test_heap"], warm_environment(Arithmetic())
    holes = subprocess.check_output(command, env=environment, cwd=ROOT, timeout=PATIENCE)
    assert int(holes) < LAYERS // 4


def _holes_after_recorded_steps() -> int:
    """The free memory in the heap, in weights' gradients."""
    job = Job(
        layers=[partial(nn.Linear, WIDTH, WIDTH)] * LAYERS,
        dataset=[(torch.ones(WIDTH), torch.ones(1))] * 2 * MICRO_BATCHES,
        loss=lambda output, _: (output.sum(), 1),
        optimizer=lambda named: torch.optim.SGD([parameter for _, parameter in named]),
        global_batch=2 * MICRO_BATCHES,
        micro_batch=2,
        steps=10,
    )
    model, layers, draw = empty_model(job), range(LAYERS), random.Random(0)
    with model.device.lasting_memory():
        build_whole(model)
    bucket = Bucket(list(model.layer_states.values()), MICRO_BATCHES, model.device)
    for number in range(1, 9):
        step = Step(model, [bucket], number, sampler=Sampler({i: draw.randrange(MICRO_BATCHES) for i in layers}))
        for micro_batch in range(MICRO_BATCHES):
            step.forward(layers, micro_batch)
            step.backward(layers, micro_batch)
    _LIBC.mallinfo2.restype = _Statistics
    return int(_LIBC.mallinfo2().free) // (4 * WIDTH * WIDTH)


if __name__ == "__main__":
    print(_holes_after_recorded_steps())
