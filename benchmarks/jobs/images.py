"""A tiny convolutional classifier: SGD with momentum, random augmentation, a frozen layer and a short micro-batch."""

from functools import partial

import torch
from torch import Tensor, nn
from torch.nn import functional

from unbroken import Job


class Noisy:
    def __init__(self) -> None:
        self.images = torch.randn(97, 3, 8, 8, generator=torch.Generator().manual_seed(1))

    def __len__(self) -> int:
        return len(self.images)

    def __getitem__(self, index: int) -> tuple[Tensor, int]:
        return self.images[index] + 0.5 * torch.randn(3, 8, 8), index % 5


def convolution(inputs: int, trained: bool = True) -> nn.Module:
    return nn.Sequential(nn.Conv2d(inputs, 8, 3, padding=1), nn.GroupNorm(2, 8), nn.ReLU()).requires_grad_(trained)


def job(steps: int = 200) -> Job:
    return Job(
        layers=[
            partial(convolution, 3),
            partial(convolution, 8, trained=False),
            partial(convolution, 8),
            nn.Flatten,
            partial(nn.Linear, 512, 5),
        ],
        dataset=Noisy(),
        loss=lambda output, target: (functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=1e-3, momentum=0.9),
        global_batch=22,
        micro_batch=4,
        steps=steps,
    )
