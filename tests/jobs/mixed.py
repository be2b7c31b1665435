"""A small language model on a changing mixture of token shards, with a batch that ramps and loads that draw."""

import time
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.data import Mixture, TokenShards

SEQUENCE, VOCABULARY, SWITCH = 8, 64, 100


def job(first: str, second: str, steps: int = 30, pause: float = 0.0) -> Job:
    """Each load of a worker takes `pause` seconds."""

    def collate(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Tensor]:
        if Path("/proc/self/comm").read_text() == "ub-worker\n":
            time.sleep(pause)
        tokens, targets = torch.utils.data.default_collate(examples)
        return tokens * (torch.rand(tokens.shape) > 0.1), targets

    def loss(logits: Tensor, targets: Tensor) -> tuple[Tensor, int]:
        total = nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="sum")
        return total, targets.numel()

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
