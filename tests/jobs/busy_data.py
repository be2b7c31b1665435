"""A sound job that is awkward to load again: it prints, counts in a global, and starts a thread and a process."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job

SCALE = 1.0
COUNTS = {"calls": 0}
ROLE = Path("/proc/self/comm").read_text().strip()


class Rows:
    @cached_property
    def reader(self) -> ThreadPoolExecutor:
        if ROLE == "ub-checker":
            decoder = subprocess.Popen(["sleep", "100"])
            with open(os.environ["DECODERS"], "a") as log:
                print(decoder.pid, file=log)
        return ThreadPoolExecutor(1)

    def __len__(self) -> int:
        return 64

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        x = self.reader.submit(lambda: torch.arange(index, index + 4.0).sin()).result()
        return x, x.roll(1)


class Counting(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        COUNTS["calls"] += 1
        return SCALE * super().forward(x)


def job() -> Job:
    print(f"loaded by {ROLE}", file=sys.stderr)
    return Job(
        layers=[lambda: Counting(4, 4)] * 3,
        dataset=Rows(),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=10**6,
    )
