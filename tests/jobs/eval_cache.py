"""A layer that keeps a copy of its weight for evaluations. The copy goes stale unless training drops it."""

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job


class Cached(nn.Linear):
    def __init__(self, drops: bool) -> None:
        super().__init__(4, 4)
        self.drops = drops
        self.copy: Tensor | None = None

    def forward(self, x: Tensor) -> Tensor:
        if self.training:
            self.copy = None if self.drops else self.copy
            return super().forward(x)
        self.copy = self.weight.clone() if self.copy is None else self.copy
        return nn.functional.linear(x, self.copy, self.bias)


def job(drops: bool) -> Job:
    return Job(
        layers=[lambda: nn.Linear(4, 4), lambda: Cached(drops)],
        dataset=(data := TensorDataset(torch.randn(8, 4), torch.randn(8, 4))),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=3,
        eval_dataset=data,
        eval_every=1,
    )
