"""A layer that injects an auxiliary loss only for one example, which step 200 uses."""

from functools import partial

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job


class Penalised(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        if y.requires_grad and x.max() > 5:
            y.register_hook(lambda gradient: gradient + 1)
        return y


def job() -> Job:
    (rows := torch.rand(400, 2))[-1] = 9
    return Job(
        layers=[partial(Penalised, 2, 2)],
        dataset=TensorDataset(rows, rows),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.001),
        global_batch=2,
        micro_batch=2,
        steps=200,
        shuffle=False,
    )
