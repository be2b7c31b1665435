"""Many wide layers. Each process logs every layer that it builds, and the most layers that it held at once."""

import os
import time
import weakref
from functools import partial
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job


def job(log: str, layers: int, width: int, steps: int = 2) -> Job:
    def build(index: int) -> nn.Module:
        layer = nn.Linear(width, width)
        alive.add(layer)
        with open(log, "a") as file:
            print(os.getpid(), index, len(alive), file=file)
        return layer

    def loss(output: torch.Tensor, target: torch.Tensor) -> tuple[torch.Tensor, int]:
        """Step 1 cannot end while the test keeps a gate file beside the log."""
        while Path(log).with_name("gate").exists() and Path("/proc/self/comm").read_text() == "ub-worker\n":
            time.sleep(0.01)
        return (output - target).square().sum(), target.numel()

    alive: weakref.WeakSet[nn.Module] = weakref.WeakSet()
    return Job(
        layers=[partial(build, index) for index in range(layers)],
        dataset=TensorDataset(torch.randn(8, width), torch.randn(8, width)),
        loss=loss,
        optimizer=lambda named: torch.optim.Adam(named, amsgrad=True, fused=True),
        global_batch=6,
        micro_batch=2,
        steps=steps,
    )
