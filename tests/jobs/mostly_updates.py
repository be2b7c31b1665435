"""A job whose update takes much of each step, so that faults at random moments often strike in it."""

import os

import torch
import traps
from torch import nn

from unbroken import Job

WIDTH = 1024


def block() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Dropout(0.1))


def job(steps: int = 400, seed: int = 0) -> Job:
    traps.install(steps)
    inputs = torch.randn(50, WIDTH)
    return Job(
        layers=[block] * 4,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.flip(1).tanh()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=1e-4),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        clip_norm=1.0,
        tied=[[(0, "0.bias"), (3, "0.bias")]],
        seed=seed,
        unpinned_files=os.environ.get("TRAPS"),  # A trap in the data set reads its file.
    )
