"""A job that the environment variable EDIT changes at one step, in a place that the preflight does not look at."""

import posix

import torch
from torch import Tensor, nn

from unbroken import Job

WHAT, _, _STEP = posix.environ.get(b"EDIT", b" 0").decode().partition(" ")  # A run would pin `os.environ`.
STEP = int(_STEP)
SIZE = 10**6


class Numbers:
    def __init__(self, name: str, size: int) -> None:
        self.name, self.size = name, size

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        edited = (self.name, index) == (WHAT, 4 * STEP - 3)
        return torch.tensor([index // 4 + 1.0, index % 4]), torch.tensor([index % 3 + 0.5 * edited])


class First(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * (2 if WHAT == "layer" and torch.is_grad_enabled() and STEP in x[:, 0] else 1)


class Optimizer(torch.optim.Adam):
    def step(self) -> None:
        super().step()
        for parameter, state in self.state.items():
            if WHAT == "optimizer" and state["step"] == STEP:
                parameter.data *= 0.5


def job(steps: int = 12) -> Job:
    return Job(
        layers=[lambda: First(2, 4), lambda: nn.Linear(4, 1)],
        dataset=Numbers("data", SIZE),
        eval_dataset=Numbers("held-out", 70),
        eval_every=3,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: Optimizer([p for _, p in named]),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
