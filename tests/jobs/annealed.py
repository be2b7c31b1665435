"""A job in which `collate`, a layer and the loss each keep a value that training sets from `current_step()`."""

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset, default_collate

from unbroken import Job, current_step

LEFT = {"collate": 1}


class Annealed(nn.Linear):
    step = 1

    def forward(self, x: Tensor) -> tuple[Tensor, Tensor]:
        if self.training:
            self.step = current_step()
        return super().forward(x), torch.tensor([self.step])


class Last(nn.Linear):
    def forward(self, x: Tensor, step: Tensor) -> tuple[Tensor, Tensor]:
        return super().forward(x), step


class Loss:
    step = 1

    def __call__(self, output: tuple[Tensor, Tensor], target: Tensor) -> tuple:
        if torch.is_grad_enabled():
            self.step = current_step()
        steps = {"collate": (LEFT["collate"], 1), "layer": (output[1].item(), 1), "criterion": (self.step, 1)}
        return (output[0] - target).square().sum(), len(target), steps


def collate(examples: list) -> list:
    if current_step():
        LEFT["collate"] = current_step()
    return default_collate(examples)


def job() -> Job:
    examples = TensorDataset(*torch.randn(2, 8, 4, generator=torch.Generator().manual_seed(0)))
    return Job(
        layers=[lambda: Annealed(4, 4), lambda: Last(4, 4)],
        dataset=examples,
        eval_dataset=examples,
        eval_every=2,
        collate=collate,
        loss=Loss(),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=6,
    )
