"""A small language model with a tied head, two parameter groups and a schedule, for comparing with a plain loop."""

from functools import partial
from typing import Any

import torch
from torch import nn
from torch.optim import lr_scheduler

from unbroken import Job

VOCABULARY, BATCH = 32, 8


class Embed(nn.Module):
    def __init__(self, width: int, scale: float) -> None:
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY, width)
        self.register_buffer("scale", torch.tensor(scale))
        self.shifts = [torch.zeros(1), torch.full([width], scale)]

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return self.tokens(tokens) * self.scale + self.shifts[1]

    def get_extra_state(self) -> dict[str, Any]:
        return {"version": 1, "shifts": self.shifts}

    def set_extra_state(self, state: dict[str, Any]) -> None:
        self.shifts = state["shifts"]


class Block(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm, self.linear = nn.LayerNorm(width), nn.Linear(width, width)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x + self.linear(self.norm(x)).tanh()


def loss(logits: torch.Tensor, targets: torch.Tensor) -> tuple[torch.Tensor, int]:
    return nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="sum"), targets.numel()


def make_optimizer(kind: str, named: list[tuple[str, nn.Parameter]]) -> Any:
    matrices, rest = [p for _, p in named if p.ndim == 2], [p for _, p in named if p.ndim != 2]
    groups = [{"params": matrices, "weight_decay": 0.1}, {"params": rest, "weight_decay": 0.0, "lr": 0.02}]
    if kind == "muon":
        return [torch.optim.Muon(matrices, lr=0.01), torch.optim.AdamW(rest, lr=0.01)]
    if kind == "sgd":
        return torch.optim.SGD(groups, lr=0.01, momentum=0.9)
    return torch.optim.AdamW(groups, lr=0.01, fused=True)


def make_scheduler(optimizer: torch.optim.Optimizer) -> lr_scheduler.LRScheduler:
    warm_up, decay = lr_scheduler.LinearLR(optimizer, 0.5, total_iters=2), lr_scheduler.CosineAnnealingLR(optimizer, 60)
    return lr_scheduler.SequentialLR(optimizer, [warm_up, decay], [2])


def job(
    steps: int = 12, width: int = 16, blocks: int = 3, kind: str = "adamw", tied: bool = True, scale: float = 0.5
) -> Job:
    tokens = torch.randint(VOCABULARY, (100, 9), generator=torch.Generator().manual_seed(1))
    head = partial(nn.Linear, width, VOCABULARY, bias=False)
    return Job(
        layers=[partial(Embed, width, scale), *[partial(Block, width)] * blocks, head],
        dataset=[(row[:-1], row[1:]) for row in tokens],
        loss=loss,
        optimizer=partial(make_optimizer, kind),
        lr_scheduler=make_scheduler,
        tied=[[(0, "tokens.weight"), (blocks + 1, "weight")]] if tied else [],
        global_batch=BATCH,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
