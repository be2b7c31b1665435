"""A byte-level GPT, trained on the source of Python's standard library or on a file of yours.

    unbroken run examples/gpt.py --dir runs/gpt --workers 4 --stages 2 --set text=book.txt

The defaults are the local-12 setting of benchmarks/README.md.
"""

import math
import sysconfig
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn import functional

from unbroken import Job

BYTES = 256


class Embed(nn.Module):
    def __init__(self, width: int, sequence: int) -> None:
        super().__init__()
        self.tokens = nn.Embedding(BYTES, width)
        self.positions = nn.Parameter(torch.randn(sequence, width) * 0.02)
        nn.init.normal_(self.tokens.weight, std=0.02)

    def forward(self, text: Tensor) -> Tensor:
        embedded: Tensor = self.tokens(text) + self.positions[: text.shape[1]]
        return embedded


class Block(nn.Module):
    def __init__(self, width: int, heads: int, dropout: float) -> None:
        super().__init__()
        self.heads = heads
        self.attend = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.mix = nn.Sequential(nn.Linear(width, width), nn.Dropout(dropout))
        self.think = nn.Sequential(
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width),
            nn.GELU(),
            nn.Linear(4 * width, width),
            nn.Dropout(dropout),
        )

    def forward(self, x: Tensor) -> Tensor:
        query, key, value = self.attend(x).unflatten(2, (3, self.heads, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        mixed: Tensor = x + self.mix(attended.transpose(1, 2).flatten(2))
        thought: Tensor = self.think(mixed)
        return mixed + thought


class Head(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.logits = nn.Linear(width, BYTES, bias=False)

    def forward(self, x: Tensor) -> Tensor:
        logits: Tensor = self.logits(self.norm(x))
        return logits


class Windows:
    """Consecutive windows of a text. The target is the same window shifted by one byte."""

    def __init__(self, text: bytes, sequence: int) -> None:
        self.text, self.sequence = text, sequence

    def __len__(self) -> int:
        return max(len(self.text) - 1, 0) // self.sequence

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        start = index * self.sequence
        window = torch.frombuffer(bytearray(self.text[start : start + self.sequence + 1]), dtype=torch.uint8).long()
        return window[:-1], window[1:]


def standard_library() -> bytes:
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    return b"".join(file.read_bytes() for file in files)


def loss(logits: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return functional.cross_entropy(logits.flatten(0, 1), target.flatten(), reduction="sum"), target.numel()


def job(
    steps: int = 200,
    blocks: int = 16,
    width: int = 128,
    heads: int = 4,
    sequence: int = 128,
    batch: int = 192,
    micro_batch: int = 4,
    dropout: float = 0.0,
    tied: bool = False,
    rate: float = 1e-3,
    warm_up: int = 20,
    clip_norm: float | None = 1.0,
    seed: int = 0,
    text: str | None = None,
) -> Job:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        matrices, vectors = [p for _, p in named if p.ndim > 1], [p for _, p in named if p.ndim <= 1]
        groups: list[dict[str, object]] = [{"params": matrices}, {"params": vectors, "weight_decay": 0.0}]
        return torch.optim.AdamW(groups, fused=True)

    def learning_rate(step: int) -> float:
        # The rate does not depend on `steps`, so a finished run can be continued with a larger `steps`.
        return rate * min((step + 1) / warm_up, math.sqrt(warm_up / (step + 1)))

    return Job(
        layers=[
            partial(Embed, width, sequence),
            *[partial(Block, width, heads, dropout)] * blocks,
            partial(Head, width),
        ],
        dataset=Windows(Path(text).read_bytes() if text else standard_library(), sequence),
        loss=loss,
        optimizer=optimizer,
        learning_rate=learning_rate,
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=clip_norm,
        tied=[[(0, "tokens.weight"), (blocks + 1, "logits.weight")]] if tied else [],
        seed=seed,
    )
