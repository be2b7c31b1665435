"""A job of which each host has its own copy, as the environment and the arguments make it."""

import os
import time
import uuid
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.preflight.checks import all_rates


class Rows:
    """Too long to be hashed ahead. Once the file in STALE exists, a part of each target is another."""

    def __init__(self, variable: str = "STALE") -> None:
        self.variable = variable

    def __len__(self) -> int:
        return 10**9

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        stale = Path(os.environ.get(self.variable, "/nowhere")).exists()
        return torch.randn(4), torch.tensor([index % 3, float(stale)])


class Slow(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        time.sleep(0.01)  # So that every worker is worth its place.
        return super().forward(x)


def padded(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Tensor]:
    """Only the first half of the targets' columns is initialised."""
    targets = torch.empty(len(examples), 1024)
    targets[:, :2] = torch.stack([target for _, target in examples])
    return torch.stack([x for x, _ in examples]), targets


def padded_later(examples: list[tuple[int, int]]) -> tuple[Tensor, Tensor]:
    """Only from step 6 on is there uninitialised padding, and it differs in each process."""
    litter = [torch.full((len(examples), 1024), float(os.getpid())) for _ in range(20)]
    del litter
    targets = (torch.empty if examples[0][0] >= 80 else torch.zeros)(len(examples), 1024)
    targets[:, 0] = 1.0
    return torch.randn(len(examples), 4), targets


@dataclass
class Noted:
    values: Tensor
    process: int
    loaded_at: float


def noted(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Noted]:
    inputs, targets = map(torch.stack, zip(*examples, strict=True))
    return inputs, Noted(targets, os.getpid(), time.time())


def with_session(session: str, examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, dict[str, object]]:
    inputs, targets = map(torch.stack, zip(*examples, strict=True))
    return inputs, {"values": targets, "session": session}


class SlowStart(Rows):
    """Its second example is so slow that a host gives up hashing ahead. Only the last, in no sample, goes stale."""

    def __len__(self) -> int:
        return 200

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        time.sleep(0.7 * (index == 1))
        return super().__getitem__(index) if index == 199 else (torch.randn(4), torch.zeros(2))


def job(
    steps: int = 10**5,
    decay_at: int = 90_000,
    pads: bool = False,
    pads_later: bool = False,
    eval_every: int | None = None,
    notes: bool = False,
    session: bool = False,
    slow_held_out: bool = False,
    table: int = 0,
    edits_after: int = 0,
) -> Job:
    if table:
        all_rates._MAX_STEPS = table
    if session:
        plain, collate = job(steps, eval_every=eval_every), partial(with_session, uuid.uuid4().hex)
        return replace(plain, collate=collate, loss=lambda output, target: plain.loss(output, target["values"]))
    if edits_after:
        stale = Path(os.environ["STALE_HELD_OUT"])
        plain = job(steps, eval_every=eval_every)
        return replace(plain, after_update=lambda step, _: stale.touch() if step == edits_after else None)
    if slow_held_out:
        return replace(job(steps, eval_every=eval_every), eval_dataset=SlowStart("STALE_HELD_OUT"))
    if notes:
        plain = job(steps)
        return replace(plain, collate=noted, loss=lambda output, target: plain.loss(output, target.values))
    if pads_later:
        return replace(job(steps), dataset=[(index, 0) for index in range(160)], collate=padded_later, shuffle=False)
    return Job(
        layers=[lambda: Slow(4, 4), lambda: Slow(4, 1)],
        dataset=Rows(),
        eval_dataset=torch.utils.data.Subset(Rows("STALE_HELD_OUT"), range(2)) if eval_every else None,
        eval_every=eval_every,
        collate=padded if pads else None,
        # The loss reads no column that differs, so that no spot check can notice a difference first.
        loss=lambda output, target: ((output - target[:, :1]).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        learning_rate=lambda step: 0.01 if step < decay_at else 0.001,
        global_batch=16,
        micro_batch=2,
        steps=steps,
    )
