"""A module with 864 MiB of weights, most of them frozen."""

import torch
from torch import nn

from unbroken import Job

WIDTH, DEPTH = 3072, 24


class Wide(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first, self.last = nn.Linear(4, WIDTH), nn.Linear(WIDTH, 4)
        self.blocks = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(DEPTH))
        for block in self.blocks:
            block.weight.requires_grad_(False).mul_(0.1)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        x = self.first(x)
        for block in self.blocks:
            x = x + block(x)
        return self.last(x)


def job() -> Job:
    return Job(
        model=Wide,
        dataset=[(x, x.flip(0)) for x in torch.randn(16, 4)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=1e-5),
        global_batch=4,
        micro_batch=2,
        steps=2,
    )
