"""A job whose first layer logs the examples that it is given."""

import json
import os
from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job


class Witness(nn.Module):
    def __init__(self, log: str) -> None:
        super().__init__()
        self.log = log

    def forward(self, indices: Tensor) -> Tensor:
        with open(self.log, "a") as file:
            file.write(json.dumps([os.getpid(), indices.tolist()]) + "\n")
        return torch.ones(len(indices), 1)


def job(log: str, size: int, batch: int, steps: int) -> Job:
    return Job(
        layers=[partial(Witness, log), partial(nn.Linear, 1, 1)],
        dataset=[(index, 0) for index in range(size)],
        loss=lambda output, target: (output.sum(), len(target)),
        optimizer=torch.optim.SGD,
        global_batch=batch,
        micro_batch=2,
        steps=steps,
    )
