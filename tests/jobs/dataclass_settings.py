"""An optimizer of the job's own with annotated code, for which Python 3.14 adds functions to classes and modules."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

import torch
from torch import nn
from torch.nn.functional import mse_loss
from torch.utils.data import TensorDataset

from unbroken import Job


@dataclass
class Settings:
    rate: float = 0.01


class Descent(torch.optim.Optimizer):
    settings: Settings

    def __init__(self, parameters: Iterable[nn.Parameter], settings: Settings) -> None:
        super().__init__(parameters, {"lr": settings.rate})
        self.settings = settings

    @torch.no_grad()
    def step(self) -> None:
        for weight in self.param_groups[0]["params"]:
            weight.sub_(weight.grad, alpha=self.settings.rate)


def job(steps: int = 1000) -> Job:
    return Job(
        layers=[partial(nn.Linear, 4, 4)] * 3,
        dataset=TensorDataset(torch.randn(64, 4), torch.randn(64, 4)),
        loss=lambda output, target: (mse_loss(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: Descent([weight for _, weight in named], Settings()),
        global_batch=16,
        micro_batch=4,
        steps=steps,
    )
