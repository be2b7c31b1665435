"""Jobs that a check cannot judge: a layer that crashes on held-out inputs, or a `collate` that runs a program."""

import os
import subprocess
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset, default_collate

from unbroken import Job


class Crashing(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        if x.max() > 100:
            os._exit(1)
        return super().forward(x)


def by_a_program(rows: list[Any]) -> Any:
    inputs, targets = default_collate(rows)
    return inputs * int(subprocess.check_output(["echo", "2"])), targets


def job(case: str, is_declared: bool = False) -> Job:
    rows, crashes = torch.rand(32, 2), case == "crash"
    return Job(
        layers=[lambda: Crashing(2, 2)],
        dataset=TensorDataset(rows, rows),
        eval_dataset=TensorDataset(rows + 1000, rows) if crashes else None,
        eval_every=2 if crashes else None,
        collate=None if crashes else by_a_program,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=2,
        unchecked=["check of the evaluation"] * is_declared,
        unpinned=["examples"] * is_declared,
    )
