"""The audit's job: a convolutional and recurrent denoiser, with dropout, a skip connection and a tied weight.

Examples differ in length, so a step's `count` betrays which of them it used. AUDIT_BURN adds that many seconds of
busy processor to each layer call. It changes no bit, so the hosts can be under load while the reference stays quick.
"""

import os
import time

import torch
from torch import Tensor, nn

from unbroken import Job

EXAMPLES, HELD_OUT, LENGTH, WIDTH = 1009, 53, 12, 64


def burn() -> None:
    end = time.thread_time() + float(os.environ.get("AUDIT_BURN", "0"))
    while time.thread_time() < end:
        torch.ones(96, 96) @ torch.ones(96, 96)


class Signals:
    def __init__(self, size: int) -> None:
        self.size = size

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, tuple[Tensor, Tensor]]:
        clean = (torch.arange(LENGTH * WIDTH).view(LENGTH, WIDTH) * (index % 31 + 1) % 17 - 8) / 8
        mask = torch.arange(LENGTH) < 3 + index * index % EXAMPLES % 10
        return clean + torch.rand(LENGTH, WIDTH) - 0.5, (clean, mask)


class Encode(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.basis = nn.Linear(WIDTH, WIDTH)

    def forward(self, x: Tensor) -> tuple[Tensor, Tensor]:
        burn()
        return self.basis(x), x


class Smooth(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.body = nn.Sequential(nn.Conv1d(WIDTH, WIDTH, 3, padding=1), nn.GroupNorm(4, WIDTH), nn.SiLU())
        self.drop = nn.Dropout(0.2)

    def forward(self, x: Tensor, skip: Tensor) -> tuple[Tensor, Tensor]:
        burn()
        return x + self.drop(self.body(x.mT).mT), skip


class Recur(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.cell = nn.GRU(WIDTH, WIDTH, batch_first=True)

    def forward(self, x: Tensor, skip: Tensor) -> tuple[Tensor, Tensor]:
        burn()
        return x + self.cell(x)[0], skip


class Decode(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.basis = nn.Linear(WIDTH, WIDTH)

    def forward(self, x: Tensor, skip: Tensor) -> Tensor:
        burn()
        return skip + x @ self.basis.weight + self.basis.bias


def loss(output: Tensor, target: tuple[Tensor, Tensor]) -> tuple[Tensor, int]:
    clean, mask = target
    return ((output - clean).square().mean(-1) * mask).sum(), int(mask.sum())


def job(steps: int = 700, seed: int = 5077) -> Job:
    return Job(
        layers=[Encode, Smooth, Smooth, Recur, Smooth, Smooth, Smooth, Decode],
        dataset=Signals(EXAMPLES),
        eval_dataset=Signals(HELD_OUT),
        eval_every=7,
        loss=loss,
        optimizer=lambda named: torch.optim.RAdam([p for _, p in named]),
        learning_rate=lambda step: 2e-3 / (1 + step / 200),
        global_batch=94,
        micro_batch=6,
        steps=steps,
        clip_norm=0.5,
        tied=[[(0, "basis.weight"), (7, "basis.weight")]],
        seed=seed,
    )
