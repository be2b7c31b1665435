"""Eight equally slow layers with sparse, float64, tied and frozen weights, whose workers obey traps.py."""

import os
import time
from functools import partial
from pathlib import Path
from typing import Any

import torch
import traps
from torch import Tensor, nn

from unbroken import Job
from unbroken.preflight.profiling import probe

WIDTH, WORDS, MICRO_BATCH = 16, 200, 2
_PERIOD = 5


class Block(nn.Module):
    """It sleeps, so that layouts and speeds do not depend on what else the machine is doing."""

    def __init__(self, dtype: torch.dtype = torch.float32, frozen: bool = False, table: bool = False) -> None:
        super().__init__()
        self.table = nn.Embedding(WORDS, WIDTH, sparse=True) if table else nn.Identity()
        self.linear = nn.Linear(WIDTH, WIDTH, dtype=dtype).requires_grad_(not frozen and not table)

    def forward(self, x: Tensor, ballast: Tensor) -> tuple[Tensor, Tensor]:
        if "TRAPS" in os.environ and not Path(os.environ["TRAPS"], "hurry").exists():
            time.sleep(0.004)
        x = self.table(x).to(self.linear.weight.dtype)
        return x + nn.functional.dropout(self.linear(x).tanh(), 0.1), ballast


def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    kind = torch.optim.SparseAdam if "table" in named[0][0] else torch.optim.AdamW
    return kind([p for _, p in named if p.requires_grad], lr=0.01)


def _deferrable_however_short(split: Any, whole: list[Any]) -> float:
    return 1e-6 if split is not None and split.digest == whole[0].digest else 0.0


def job(
    steps: int = 120,
    seed: int = 0,
    micro_batches: int = 8,
    spikes: bool = False,
    ballast: int = 1,
    every: int | None = None,
) -> Job:
    """With `spikes`, two steps in five need a rescale. Each example carries `ballast` extra bytes along."""
    traps.install(steps)
    probe._deferrable = _deferrable_however_short  # These layers are too small for a split to pay.
    batch = micro_batches * MICRO_BATCH
    load = torch.zeros(ballast, dtype=torch.uint8)
    weights = [2.0**16 if spikes and index < batch else 1.0 for index in range(_PERIOD * batch)]
    return Job(
        layers=[
            partial(Block, table=True),
            *[Block, partial(Block, torch.float64), Block, partial(Block, frozen=True), Block, Block, Block],
        ],
        dataset=[((torch.randint(WORDS, ()), load), (torch.randn(WIDTH), weight)) for weight in weights],
        loss=lambda output, target: (((output[0] - target[0]).square().sum(1) * target[1]).sum(), len(output[0])),
        optimizer=optimizer,
        per_layer=True,
        global_batch=batch,
        micro_batch=MICRO_BATCH,
        steps=steps,
        clip_norm=1.0,
        tied=[[(1, "linear.weight"), (5, "linear.weight")]],
        shuffle=False,
        seed=seed,
        eval_dataset=[((torch.tensor(i), load), (torch.full((WIDTH,), i / 50), 1.0)) for i in range(41)]
        if every
        else None,
        eval_every=every,
    )
