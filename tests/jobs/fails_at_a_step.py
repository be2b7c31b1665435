"""A job whose step 6 fails in a way that takes the worker's state with it."""

import os
import signal
from functools import partial

import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job, current_step


class Crashing(nn.Linear):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        if current_step() == 6:
            os.kill(os.getpid(), signal.SIGSEGV)
        return super().forward(x)


class Raising(torch.optim.SGD):
    def step(self, closure: None = None) -> None:
        state = self.state[self.param_groups[0]["params"][0]]
        state["left"] = state.get("left", 6) - 1
        state["inverse"] = 1 / state["left"]
        super().step()


def job(how: str = "crash") -> Job:
    optimizer = Raising if how == "update" else torch.optim.SGD
    return Job(
        layers=[partial(Crashing if how == "crash" else nn.Linear, 2, 1)],
        dataset=TensorDataset(torch.randn(64, 2), torch.randn(64, 1)),
        loss=lambda output, target: (((output - target) ** 2).sum(), len(target)),
        optimizer=lambda named: optimizer([parameter for _, parameter in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=10,
    )
