"""A layer that changes a gradient only in step 5, which the preflight does not try."""

import sys
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job, current_step


class AddLoss(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, x: Tensor, loss: Tensor) -> Tensor:
        return x.view_as(x)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor]:
        return gradient, torch.ones(())


def look(gradient: Tensor) -> None:
    if current_step() == 5:
        print("seen in step 5:", gradient.sum().item(), file=sys.stderr)


class Brief(nn.Linear):
    def __init__(self, case: str) -> None:
        super().__init__(4, 4)
        self.case = case
        self.bias.register_hook(lambda g: g.clamp(-1, 1) if self.acts("parameter") else None)
        self.weight.register_hook(look)

    def acts(self, case: str) -> bool:
        return current_step() == 5 and self.case == case

    def forward(self, x: Tensor) -> Tensor:
        (y := super().forward(x)).register_hook((lambda g: g + 1) if self.acts("activation") else look)
        return AddLoss.apply(y, y.square().mean()) if self.acts("function") else y


class Scaled(nn.Linear):
    def __init__(self) -> None:
        super().__init__(4, 4)
        self.weight.register_hook(lambda g: g / current_step())

    def forward(self, x: Tensor) -> Tensor:
        (y := super().forward(x)).register_hook(lambda g: g.clamp(-1, 1) + 0.01 * torch.randn_like(g))
        return AddLoss.apply(y, 0 * y.sum())


def job(case: str) -> Job:
    return Job(
        layers=[Scaled, lambda: Brief(case), Scaled],
        dataset=TensorDataset(*torch.randn(2, 8, 4, generator=torch.Generator().manual_seed(0))),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=8,
    )
