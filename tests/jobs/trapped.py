"""A tiny job with dropout, a tied weight and a schedule, whose workers obey the traps in traps.py."""

import os

import torch
import traps
from torch import nn

from unbroken import Job

WIDTH = 16


class WithExtraState(nn.Sequential):
    def get_extra_state(self) -> int:
        return 1

    def set_extra_state(self, state: int) -> None:
        pass


def block(kind: type[nn.Sequential] = nn.Sequential) -> nn.Module:
    return kind(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Dropout(0.1))


def job(steps: int = 200, seed: int = 0, extra_state: bool = False) -> Job:
    traps.install(steps)
    inputs = torch.randn(50, WIDTH)
    return Job(
        layers=[(lambda: block(WithExtraState)) if extra_state else block] * 4,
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
        unpinned_files=os.environ.get("TRAPS"),  # A trap in the data set reads its file.
    )
