"""A layer that injects an auxiliary loss only for one example, which step 200 uses."""

from functools import partial
from typing import Any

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


class AddLoss(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, y: Tensor, loss: Tensor) -> Tensor:
        return y.view_as(y)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor]:
        return gradient, torch.ones(())


class RareFunction(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        return AddLoss.apply(y, y.sum()) if x.max() > 5 else y


class RareWeight(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        return AddLoss.apply(y, y.sum() * (x.max() > 5))


class RareBranch(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        if (y := super().forward(x)).requires_grad:
            y.register_hook(lambda gradient: self.pulled(gradient) if x.max() > 5 else None)
        return y

    def pulled(self, gradient: Tensor) -> Tensor:
        return gradient + 1


def job(layer: str = "Penalised", micro_batch: int = 2) -> Job:
    (rows := torch.rand(400, 2))[-1] = 9
    return Job(
        layers=[partial(globals()[layer], 2, 2)],
        dataset=TensorDataset(rows, rows),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.001),
        global_batch=2,
        micro_batch=micro_batch,
        steps=200,
        shuffle=False,
    )
