"""A layer that injects an auxiliary loss only for one example, which step 200 uses."""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint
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


class RareTerm(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        if (y := super().forward(x)).requires_grad:
            y.register_hook(lambda gradient: gradient + (x > 5))
        return y


class AddLossIf(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, y: Tensor, loss: Tensor, is_wanted: bool) -> Tensor:
        context.is_wanted = is_wanted
        return y.view_as(y)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor | None, None]:
        of_loss = None
        if context.is_wanted:
            of_loss = gradient.new_ones(())
        return gradient, of_loss, None


class RareFlag(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        return AddLossIf.apply(y, y.sum(), bool(x.max() > 5))


class RareInACheckpoint(Penalised):
    def forward(self, x: Tensor) -> Tensor:
        return checkpoint(super().forward, x.requires_grad_(), use_reentrant=True)


class RareForAModule(nn.Sequential):
    def __init__(self, inputs: int, outputs: int) -> None:
        super().__init__(nn.Linear(inputs, outputs), nn.Tanh())
        self[1].register_full_backward_hook(lambda _, given, __: (given[0] + self.is_rare,))

    def forward(self, x: Tensor) -> Tensor:
        self.is_rare = float(x.max() > 5)
        return super().forward(x)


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
