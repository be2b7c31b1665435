"""The job of the runs in mixture.tar.xz. Do not edit it."""

from functools import partial

import torch
from torch import nn

from unbroken import Job
from unbroken.data import Mixture

RANGES = {"a": range(10), "b": range(10, 24), "c": range(24, 31)}


def job(steps: int, sources: str) -> Job:
    datasets = [[(torch.tensor([number / 32, 1.0]), torch.ones(2)) for number in RANGES[name]] for name in sources]
    return Job(
        layers=[partial(nn.Linear, 2, 4), nn.Dropout, partial(nn.Linear, 4, 2)],
        dataset=Mixture(datasets, list(range(1, len(datasets) + 1))),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )
