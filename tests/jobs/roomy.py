"""A small job whose activations and sums are large enough to be packed. Its workers obey the traps in traps.py."""

import torch
import traps
from torch import nn

from unbroken import Job

WIDTH = 128


def block() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU())


def job(steps: int = 200, seed: int = 0) -> Job:
    traps.install(steps)
    inputs = torch.randn(50, 32, WIDTH)
    return Job(
        layers=[block] * 4,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.flip(2).relu()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=12,
        micro_batch=2,
        steps=steps,
        seed=seed,
    )
