"""The first spot checker dies with its samples, once the test lets it. Later checkers disagree with the workers."""

import os
import time
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

IN_CHECKER = Path("/proc/self/comm").read_text() == "ub-checker\n"


class Layer(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) + IN_CHECKER


def job(folder: str, starving: bool = False) -> Job:
    """With `starving`, a checker instead makes no progress for as long as it runs only on idle cores."""
    while starving and os.sched_getscheduler(0) == os.SCHED_IDLE:
        time.sleep(0.01)
    if IN_CHECKER and not starving and not Path(folder, "lost").exists():
        while not Path(folder, "die").exists():
            time.sleep(0.01)
        Path(folder, "lost").touch()
        os._exit(1)
    return Job(
        layers=[lambda: Layer(4, 4)],
        dataset=TensorDataset(torch.randn(8, 4), torch.randn(8, 4)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=3,
    )
