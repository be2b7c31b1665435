"""A small language model on a changing mixture of token shards, with a batch that ramps and loads that draw."""

import time
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.data import Mixture, TokenShards

SEQUENCE, VOCABULARY, SWITCH = 8, 64, 100


def job(first: str, second: str, steps: int = 30, pause: float = 0.0, log: str = "", leaks: bool = False) -> Job:
    """Each load takes `pause` seconds, and notes its process's name in `log`. One that `leaks` weights the loss."""
    left = {"weight": 1}

    def collate(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Tensor]:
        if (name := Path("/proc/self/comm").read_text()) in ("ub-worker\n", "ub-loader\n"):
            time.sleep(pause)
        if log:
            with open(log, "a") as file:
                file.write(name)
        tokens, targets = torch.utils.data.default_collate(examples)
        if leaks:
            left["weight"] = int(targets.sum())
        return tokens * (torch.rand(tokens.shape) > 0.1), targets

    def loss(logits: Tensor, targets: Tensor) -> tuple[Tensor, int]:
        total = nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="sum")
        return left["weight"] * total, targets.numel()

    sources = [TokenShards(pattern, SEQUENCE, "uint16") for pattern in (first, second)]
    return Job(
        layers=[partial(nn.Embedding, VOCABULARY, 16), nn.Dropout, partial(nn.Linear, 16, VOCABULARY)],
        dataset=Mixture(sources, lambda position: (3, 1) if position < SWITCH else (1, 4)),
        collate=collate,
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=lambda step: min(3 + step, 16) - step % 7 // 6 * 5,
        micro_batch=2,
        steps=steps,
    )
