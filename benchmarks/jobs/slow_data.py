"""A small model with a data set that keeps a core busy for `seconds` an example. See journal/prefetch.md."""

import time
from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH, ROWS = 512, 64


class Busy:
    def __init__(self, seconds: float) -> None:
        self.seconds = seconds

    def __len__(self) -> int:
        return 1_000_000

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        end = time.thread_time() + self.seconds
        while time.thread_time() < end:
            pass
        return torch.randn(1, WIDTH).expand(ROWS, -1), torch.zeros(1, 1)


def job(steps: int = 60, seconds: float = 0.0) -> Job:
    return Job(
        layers=[partial(nn.Linear, WIDTH, WIDTH), nn.Tanh] * 4,
        dataset=Busy(seconds),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], fused=True),
        global_batch=64,
        micro_batch=4,
        steps=steps,
    )
