"""A tiny mixture of experts: layers pass tuples, some experts get no gradient in a step, and counts vary."""

import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH, EXPERTS = 16, 6


class Route(nn.Module):
    def forward(self, x: Tensor) -> tuple[Tensor, Tensor]:
        return x, x[:, :EXPERTS].argmax(1)


class Experts(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERTS))

    def forward(self, x: Tensor, choice: Tensor) -> tuple[Tensor, Tensor]:
        rows = [self.experts[int(expert)](row) for row, expert in zip(x, choice, strict=True)]
        return x + torch.stack(rows).tanh(), (choice + 1) % EXPERTS


class Head(nn.Linear):
    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)

    def forward(self, x: Tensor, _: Tensor) -> Tensor:  # type: ignore[override]
        return super().forward(x)


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    counted = target > 0
    return (output - target)[counted].square().sum(), int(counted.sum())


def job(steps: int = 200) -> Job:
    inputs = torch.randn(61, WIDTH, generator=torch.Generator().manual_seed(2))
    return Job(
        layers=[Route, Experts, Experts, Experts, Head],
        dataset=torch.utils.data.TensorDataset(inputs, inputs.roll(1, 1).sin()),
        loss=loss,
        optimizer=lambda named: torch.optim.RMSprop([p for _, p in named], lr=1e-3),
        global_batch=10,
        micro_batch=2,
        steps=steps,
        clip_norm=0.5,
    )
