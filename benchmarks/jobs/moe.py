"""A byte-level transformer whose feed-forward layers are mixtures of experts, on Python's standard library.

Each token goes to its two best experts, with no capacity limit, so the shapes inside a block depend on the data and an
expert may get no gradient. The load-balancing loss travels down the pipeline beside the activations.
"""

import sysconfig
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from unbroken import Job

BYTES, HEADS, TOP_K, BALANCE_WEIGHT = 256, 4, 2, 0.01


class Embed(nn.Module):
    def __init__(self, width: int, sequence: int) -> None:
        super().__init__()
        self.tokens = nn.Embedding(BYTES, width)
        self.positions = nn.Parameter(torch.randn(sequence, width) * 0.02)
        nn.init.normal_(self.tokens.weight, std=0.02)

    def forward(self, text: Tensor) -> tuple[Tensor, Tensor]:
        return self.tokens(text.long()) + self.positions, torch.zeros(())


class Experts(nn.Module):
    def __init__(self, width: int, experts: int) -> None:
        super().__init__()
        self.router = nn.Linear(width, experts, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, 2 * width), nn.GELU(), nn.Linear(2 * width, width)) for _ in range(experts)
        )

    def forward(self, tokens: Tensor) -> tuple[Tensor, Tensor]:
        """Also returns the load-balancing loss, which is 1 if all experts are used alike."""
        probabilities = self.router(tokens).softmax(1)
        weights, choices = probabilities.topk(TOP_K)
        mixed = torch.zeros_like(tokens)
        for index, expert in enumerate(self.experts):
            rows, ranks = torch.where(choices == index)
            if len(rows):
                mixed = mixed.index_add(0, rows, expert(tokens[rows]) * weights[rows, ranks, None])
        load = choices.flatten().bincount(minlength=len(self.experts)) / choices.numel()
        return mixed, len(self.experts) * (load * probabilities.mean(0)).sum()


class Block(nn.Module):
    def __init__(self, width: int, experts: int) -> None:
        super().__init__()
        self.query_key_value = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.project = nn.Linear(width, width)
        self.norm, self.experts = nn.LayerNorm(width), Experts(width, experts)

    def forward(self, x: Tensor, balance_loss: Tensor) -> tuple[Tensor, Tensor]:
        query, key, value = self.query_key_value(x).unflatten(2, (3, HEADS, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        x = x + self.project(attended.transpose(1, 2).flatten(2))
        mixed, own_loss = self.experts(self.norm(x).flatten(0, 1))
        return x + mixed.view_as(x), balance_loss + own_loss


class Head(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.logits = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, BYTES, bias=False))

    def forward(self, x: Tensor, balance_loss: Tensor) -> tuple[Tensor, Tensor]:
        return self.logits(x), balance_loss


def windows(sequence: int) -> TensorDataset:
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    text = torch.frombuffer(bytearray().join(file.read_bytes() for file in files), dtype=torch.uint8)
    rows = text.unfold(0, sequence + 1, sequence)
    return TensorDataset(rows[:, :-1], rows[:, 1:])


def loss(output: tuple[Tensor, Tensor], target: Tensor) -> tuple[Tensor, int]:
    (logits, balance_loss), count = output, target.numel()
    entropy = functional.cross_entropy(logits.flatten(0, 1), target.flatten().long(), reduction="sum")
    return entropy + BALANCE_WEIGHT * count * balance_loss, count


def job(
    steps: int = 200,
    blocks: int = 12,
    width: int = 128,
    experts: int = 8,
    sequence: int = 128,
    batch: int = 192,
    micro_batch: int = 4,
) -> Job:
    return Job(
        layers=[partial(Embed, width, sequence), *[partial(Block, width, experts)] * blocks, partial(Head, width)],
        dataset=windows(sequence),
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], fused=True),
        learning_rate=lambda step: 1e-3 * min((step + 1) / 20, 1),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )
