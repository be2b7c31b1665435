"""The job of the older stores. EDIT=changed gives another result at step 5, and EDIT=raises fails there."""

import os
import time

import torch
from torch import Tensor, nn

from unbroken import Job


class First(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        time.sleep(float(os.environ.get("PAUSE", 0)))  # So that no checkpoint is skipped for the one before it.
        edit = os.environ.get("EDIT") if 5 in x[:, 0] else None
        if edit == "raises":
            raise ValueError("a bad example")
        return super().forward(x) * (2 if edit else 1)


def job(steps: int = 6) -> Job:
    return Job(
        layers=[lambda: First(2, 4), lambda: nn.Linear(4, 1)],
        dataset=[(torch.tensor([i // 4 + 1.0, i % 4]), torch.tensor([i % 3 + 0.0])) for i in range(400)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.Adam([p for _, p in named]),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
