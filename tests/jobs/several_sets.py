"""A tiny job with named held-out sets of ragged sizes, a metric, and a layer that draws even in eval mode."""

import os

import torch
import traps
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job

SIZES = {"web": 7, "code": 3, "maths": 11}


class Noise(nn.Module):
    def __init__(self, scale: float) -> None:
        super().__init__()
        self.scale = scale

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x + self.scale * torch.randn_like(x)


def examples(size: int) -> TensorDataset:
    inputs = torch.randn(size, 8, generator=torch.Generator().manual_seed(size))
    return TensorDataset(inputs, inputs.flip(1))


def loss(output: torch.Tensor, target: torch.Tensor) -> tuple:
    return (output - target).square().sum(), len(target), {"error": ((output - target).abs().sum(), len(target))}


def job(seed: int = 0, sets: str = "web,code", noise: float = 0.0, width: int = 8) -> Job:
    """`sets` is names with commas between them. One without a comma gives a plain data set."""
    traps.install(steps := 30)
    held_out = {name: examples(SIZES[name]) for name in sets.split(",") if name}
    return Job(
        layers=[lambda: nn.Linear(8, width), lambda: Noise(noise), lambda: nn.Linear(width, 8)],
        dataset=examples(50),
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=0.01),
        global_batch=12,
        micro_batch=3,
        steps=steps,
        seed=seed,
        eval_dataset=held_out if "," in sets else held_out.get(sets),
        eval_every=10 if held_out else None,
        unpinned_files=os.environ.get("TRAPS"),
    )
