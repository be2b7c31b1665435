"""A job whose layer or loss, as `owner` says, sets a flag from step 5 on and never clears it."""

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job, current_step


class Gate(nn.Linear):
    is_hard = False

    def __init__(self, hardens: bool) -> None:
        super().__init__(2, 2)
        self.hardens, self.dropout = hardens, nn.Dropout()

    def forward(self, x: Tensor) -> Tensor:
        if self.training and current_step() > 4 and self.hardens:
            self.is_hard = True
        return self.dropout(super().forward(x)) * (10 if self.is_hard else 1)


class Loss:
    is_hard = False

    def __init__(self, hardens: bool) -> None:
        self.hardens = hardens

    def __call__(self, output: Tensor, target: Tensor) -> tuple[Tensor, int]:
        if torch.is_grad_enabled() and current_step() > 4 and self.hardens:
            self.is_hard = True
        return (output - target).square().sum() * (10 if self.is_hard else 1), len(target)


def job(owner: str = "layer", unchecked: str = "") -> Job:
    examples = TensorDataset(*torch.randn(2, 8, 2, generator=torch.Generator().manual_seed(0)))
    return Job(
        layers=[lambda: Gate(owner == "layer")] * 2,
        dataset=examples,
        eval_dataset=examples,
        eval_every=2,
        loss=Loss(owner == "loss"),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=1e-6),
        global_batch=4,
        micro_batch=2,
        steps=8,
        unchecked=unchecked,
    )
