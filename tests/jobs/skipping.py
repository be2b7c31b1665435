"""A job whose loss is not finite in steps 5 and 16, and whose first layer's gradient is not in step 9."""

from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job, current_step


class First(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        root = (self.bias * 0 + (current_step() != 9)).sqrt()  # The slope of a square root is infinite at 0.
        return super().forward(x) + root


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (output - target).square().sum(), len(target)


def job(on_nonfinite: str = "skip", has_checkers: bool = True) -> Job:
    if not has_checkers and Path("/proc/self/comm").read_text() == "ub-checker\n":
        raise RuntimeError("The job does not load in a checker.")
    rows = torch.randn(80, 2, 4, generator=torch.Generator().manual_seed(0))
    rows[[17, 62], 0, 0] = torch.nan
    return Job(
        layers=[lambda: First(4, 4), lambda: nn.Linear(4, 4)],
        dataset=[(row[0].clone(), row[1].clone()) for row in rows],
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=0.01),
        lr_scheduler=lambda optimizer: torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5),
        global_batch=4,
        micro_batch=2,
        steps=20,
        shuffle=False,
        on_nonfinite=on_nonfinite,
    )
