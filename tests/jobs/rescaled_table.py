"""A layer with a table of positions that is made anew, with other values, when a longer sequence comes."""

from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job


class Table(nn.Linear):
    def __init__(self) -> None:
        super().__init__(4, 4)
        self.positions = torch.linspace(1, 2, 8)

    def forward(self, x: Tensor) -> Tensor:
        length = x.shape[1]
        if length > len(self.positions):
            self.positions = torch.linspace(1, 2, length)
        return super().forward(x * self.positions[:length, None])


def job(steps: int = 12) -> Job:
    inputs = [torch.randn(20 if index == 70 else 6, 4) for index in range(96)]
    return Job(
        layers=[partial(nn.Linear, 4, 4), Table, partial(nn.Linear, 4, 4)],
        dataset=[(x, x.cos()) for x in inputs],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=1,
        steps=steps,
        shuffle=False,
    )
