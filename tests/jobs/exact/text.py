"""Ragged sequences through a model with as many awkward habits as would fit."""

import random
from typing import Any

import numpy
import torch
from seeding import seeded
from torch import Tensor, nn
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence
from torch.utils.checkpoint import checkpoint

from unbroken import Job

WORDS, WIDTH, RARE = 13, 7, 12
SPIKES = {20: 1e12, 66: 1e25} | dict.fromkeys(range(33, 44), 1e-12) | dict.fromkeys(range(77, 88), 1e-25)
"""Weights of examples. Those that fall do so for a whole step."""
MASKED = {*range(3, 6), *range(44, 55)}
"""One whole micro-batch, and one whole step."""


class Sentences:
    def __init__(self, noisy: bool) -> None:
        self.noisy = noisy

    def __len__(self) -> int:
        return 101

    def __getitem__(self, index: int) -> tuple[Tensor, dict[str, Any]]:
        words = torch.randint(1, RARE, (3 + index * 7 % 6,), generator=torch.Generator().manual_seed(index))
        words[0] = RARE if index in (15, 58) else words[0]
        weight = SPIKES.get(index, 1.0)
        if self.noisy:
            weight *= 1 + random.random() + numpy.random.rand() + torch.rand(()).item()
        return words[:-1], {"next": words[1:] if index not in MASKED else words[1:] * 0 - 100, "weight": weight}


def collate(examples: list[tuple[Tensor, dict[str, Any]]]) -> tuple[Any, dict[str, Any]]:
    words = pad_sequence([words for words, _ in examples], batch_first=True)
    following = pad_sequence([target["next"] for _, target in examples], batch_first=True, padding_value=-100)
    weights = torch.tensor([target["weight"] for _, target in examples])
    return (words, words > 0, "a note"), {"next": following, "weights": weights, "kind": "text"}


class Embed(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Embedding(WORDS, WIDTH)
        self.unused = nn.Parameter(torch.ones(3))
        self.empty = nn.Parameter(torch.ones(0, 2))
        self.calls = 0

    def forward(self, words: Tensor, mask: Tensor, note: str) -> tuple[Tensor, ...]:
        self.calls += 1
        print(f'{{"event": "not ours", "calls": {self.calls}}}')
        return self.table(words) + self.empty.sum(), mask, words


class Shuffle(nn.Module):
    """Nothing to train. It works in place, and passes on a view with gaps, an expanded one and an idle one."""

    def forward(self, x: Tensor, mask: Tensor, words: Tensor) -> tuple[Tensor, ...]:
        x = x.mul_(0.5).tanh_()
        gapped = torch.stack([x, x], -1)[..., 0].transpose(0, 1)
        return gapped, mask, words.short(), x.mean(1, keepdim=True).expand_as(x), x * 2


class Mix(nn.Module):
    def __init__(self, dropout: float) -> None:
        super().__init__()
        self.mix = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Dropout(dropout), nn.GELU())
        self.frozen = nn.Linear(WIDTH, WIDTH).requires_grad_(False)
        self.rare = nn.Linear(WIDTH, WIDTH)

    def forward(self, x: Tensor, mask: Tensor, words: Tensor, mean: Tensor, idle: Tensor) -> tuple[Tensor, ...]:
        x = x.transpose(0, 1) + mean
        x = x + checkpoint(self.mix, x, use_reentrant=False) + checkpoint(self.mix, self.frozen(x), use_reentrant=True)
        if (words == RARE).any():
            x = x + self.rare(x)
        return x.permute(2, 0, 1), mask, self.mix[0].bias


class Recur(nn.Module):
    def __init__(self, dropout: float) -> None:
        super().__init__()
        self.gru = nn.GRU(WIDTH, WIDTH, num_layers=2, dropout=dropout, batch_first=True)

    def forward(self, x: Tensor, mask: Tensor, bias: Tensor) -> Tensor:
        x = x.permute(1, 2, 0)
        slope = torch.func.grad(lambda y: y.sin().sum())(x)
        return (x + slope + self.gru(x + bias)[0]).masked_fill_(~mask[..., None], 0)


class Head(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.out = nn.Linear(WIDTH, WORDS)

    def forward(self, x: Tensor) -> dict[str, Tensor]:
        return {"logits": self.out(x)}


def loss(output: dict[str, Tensor], target: dict[str, Any]) -> tuple[Any, Any]:
    count = (target["next"] >= 0).sum()
    if count == 0 and len(target["next"]) == 2:
        return 0, 0
    each = functional.cross_entropy(output["logits"].transpose(1, 2), target["next"], reduction="none")
    return (each * target["weights"][:, None]).sum(), count


def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    biases = [p for name, p in named if "bias" in name]
    others = [p for name, p in named if "bias" not in name]
    groups = [{"params": others, "weight_decay": 0.1}, {"params": biases, "betas": (0.5, 0.9), "note": print}]
    return torch.optim.AdamW(groups, eps=1e-6)


def job(steps: int = 20, chance: bool = False) -> Job:
    """With `chance`, it has dropout, a shuffle and a data set that draws random numbers."""
    print("loading the job")
    dropout = 0.2 * chance
    return Job(
        layers=seeded([Embed, Shuffle, lambda: Mix(dropout), lambda: Recur(dropout), Head]),
        dataset=Sentences(chance),
        collate=collate,
        loss=loss,
        optimizer=optimizer,
        learning_rate=lambda step: 0.02 / (1 + step),
        global_batch=numpy.int64(11),
        micro_batch=3,
        steps=steps,
        clip_norm=numpy.float32(0.5),
        tied=[[(-1, "out.weight"), (0, "table.weight")]],
        shuffle=chance,
    )
