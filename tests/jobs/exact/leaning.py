"""Layers that log to the file `diary` which process built them, and whether it has imported PyTorch's compiler."""

import os
import sys
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken import Job


class Noted(nn.Linear):
    def __init__(self, diary: str, kind: str) -> None:
        super().__init__(3, 3)
        self.kind = kind
        role = Path("/proc/self/comm").read_text().strip()
        with Path(diary).open("a") as file:
            print(role, os.getpid(), kind, "torch._dynamo" in sys.modules, file=file)

    def forward(self, x: Tensor) -> Tensor:
        if self.kind == "checkpointed":
            return checkpoint(super().forward, x, use_reentrant=False)
        return super().forward(x)


def job(diary: str, last: str = "last") -> Job:
    return Job(
        layers=[*[partial(Noted, diary, "alike")] * 6, partial(Noted, diary, last)],
        dataset=[(torch.randn(3), torch.randn(3)) for _ in range(8)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=4,
        micro_batch=2,
        steps=2,
    )
