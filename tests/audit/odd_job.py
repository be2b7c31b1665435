"""Jobs that must be refused, or that hang or take long, for one_machine.py. `--set kind=...` picks one."""

import os
import time
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import IterableDataset, TensorDataset

from unbroken import Job


class Odd(nn.Linear):
    """Hangs while the file AUDIT_HANG holds its process's id, or `all`. Each call takes AUDIT_BURN seconds."""

    def __init__(self, kind: str) -> None:
        super().__init__(8, 8)
        self.kind, self.calls, self.generator = kind, 0, torch.Generator()

    def forward(self, x: Tensor) -> Tensor:
        flag = Path(os.environ.get("AUDIT_HANG", ""))
        while flag.is_file() and flag.read_text() in ("all", str(os.getpid())):
            time.sleep(1000)
        time.sleep(float(os.environ.get("AUDIT_BURN", "0")))
        self.calls += 1
        noise = torch.rand(8, generator=self.generator) if self.kind == "generator" else 0
        return super().forward(x) * (self.calls if self.kind == "counter" else 1) + noise


def job(kind: str = "plain", steps: int = 3, width: int = 8, rate: float = 0.01, shift: int = 0) -> Job:
    x, existing = torch.randn(100, 8) + shift, nn.Linear(8, 8)
    odd = {
        "batchnorm": partial(nn.BatchNorm1d, 8),
        "spectral": lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(8, 8)),
        "existing": lambda: existing,
        "lazy": partial(nn.LazyLinear, 8),
    }.get(kind, partial(Odd, kind))
    stream = type("Stream", (IterableDataset,), {"__iter__": lambda _: zip(x, x, strict=True)})
    optimizer = torch.optim.LBFGS if kind == "closure" else torch.optim.Adam
    return Job(
        layers=[partial(nn.Linear, 8, width), partial(nn.Linear, width, 8), odd],
        dataset=stream() if kind == "stream" else TensorDataset(x, x.flip(1)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: optimizer([p for _, p in named], lr=rate),
        global_batch=48,
        micro_batch=4,
        steps=steps,
    )
