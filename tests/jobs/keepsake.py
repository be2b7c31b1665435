"""A tiny model with all that a checkpoint must keep: a tied weight, a reused module, buffers, dropout and momentum."""

import importlib
import os
import posix
import time
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job

WORDS = 13
GAIN = 1.0


class Block(nn.Module):
    def __init__(self, width: int, ballast: int) -> None:
        super().__init__()
        self.mix = nn.Linear(width, width)
        self.mix.register_buffer("offset", torch.randn(width))
        self.again = self.mix
        self.drop = nn.Dropout(0.1)
        self.register_buffer("mask", torch.rand(width) < 0.8)
        self.register_buffer("empty", torch.zeros(0))
        self.register_buffer("ballast", torch.rand(ballast))
        self.register_buffer("cache", torch.ones(width), persistent=False)

    def forward(self, x: Tensor) -> Tensor:
        return x + GAIN * self.drop(self.again(torch.tanh(self.mix(x) + self.mix.offset))) * self.mask * self.cache


class Words:
    def __init__(self, size: int, text: bytes) -> None:
        self.size, self.text = size, text

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[int, int]:
        time.sleep(float(posix.environ.get(b"KEEPSAKE_SECONDS", 0)))  # A pace, which the run must not pin.
        return index % WORDS, (index + self.text[index % len(self.text)]) % WORDS


def job(
    steps: int = 10**6,
    width: int = 8,
    size: int = 50,
    rate: float = 0.01,
    seed: int = 0,
    ballast: int = 1,
    text: str | None = None,
) -> Job:
    if "TRAPS" in os.environ:  # Only then, since tests copy this file without its neighbours.
        importlib.import_module("traps").install(steps)
    return Job(
        layers=[
            partial(nn.Embedding, WORDS, width),
            *[partial(Block, width, ballast)] * 3,
            partial(nn.Linear, width, WORDS),
        ],
        dataset=Words(size, Path(text).read_bytes() if text else b"keepsake"),
        loss=lambda output, target: (nn.functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=rate),
        global_batch=8,
        micro_batch=2,
        steps=steps,
        clip_norm=1.0,
        tied=[[(0, "weight"), (4, "weight")]],
        seed=seed,
    )
