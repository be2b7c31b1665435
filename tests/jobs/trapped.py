"""A tiny job with dropout, a tied weight and a schedule, whose workers obey the traps in traps.py."""

import torch
import traps
from torch import nn

from unbroken import Job

WIDTH = 16


def block() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Dropout(0.1))


def job(steps: int = 200, seed: int = 0) -> Job:
    traps.install(steps)
    inputs = torch.randn(50, WIDTH)
    return Job(
        layers=[block] * 4,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.flip(1).tanh()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        learning_rate=lambda step: 1e-2 / (1 + step / 50),
        global_batch=12,
        micro_batch=3,
        steps=steps,
        clip_norm=1.0,
        tied=[[(0, "0.bias"), (3, "0.bias")]],
        seed=seed,
    )
