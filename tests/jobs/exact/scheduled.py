"""A small job with two parameter groups, under each kind of learning-rate scheduler."""

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy
import torch
from seeding import seeded
from torch import nn
from torch.optim import Optimizer
from torch.optim import lr_scheduler as schedulers

from unbroken import Job

Named = list[tuple[str, nn.Parameter]]


class Halving(schedulers.LRScheduler):
    """Keeps a count of its own in an attribute that it adds later, and holds a function."""

    def __init__(self, optimizer: Optimizer) -> None:
        self.shape = lambda count: 0.5 ** (count // 4)
        super().__init__(optimizer)

    def get_lr(self) -> list[float]:
        if self.last_epoch:
            self.count = getattr(self, "count", 0) + 1
        return [rate * self.shape(getattr(self, "count", 0)) for rate in self.base_lrs]


def counting(optimizer: Optimizer) -> schedulers.LRScheduler:
    calls = itertools.count(1)
    return schedulers.LambdaLR(optimizer, lambda _: 1 / next(calls))


SOUND: dict[str, Callable[[Optimizer], Any]] = {
    "lambda": lambda o: schedulers.LambdaLR(o, lambda step: 1 / (1 + step)),
    "other lambda": lambda o: schedulers.LambdaLR(o, lambda step: 1 / (1 + step) if step < 4 else 0.1),
    "a lambda for each group": lambda o: schedulers.LambdaLR(o, [lambda step: 0.9**step, lambda step: step % 2]),
    "NumPy": lambda o: schedulers.MultiplicativeLR(o, lambda step: numpy.float32(0.9)),
    "sequential": lambda o: schedulers.SequentialLR(
        o, [schedulers.LinearLR(o, total_iters=3), schedulers.CosineAnnealingLR(o, 9)], [3]
    ),
    "chained": lambda o: schedulers.ChainedScheduler([schedulers.ExponentialLR(o, 0.9), schedulers.StepLR(o, 4)]),
    "milestones": partial(schedulers.MultiStepLR, milestones=[2, 8, 8]),
    "one cycle": partial(schedulers.OneCycleLR, max_lr=[0.05, 0.01], total_steps=12),
    "restarts": partial(schedulers.CosineAnnealingWarmRestarts, T_0=2, T_mult=2),
    "cyclic": partial(schedulers.CyclicLR, base_lr=0.001, max_lr=0.05, step_size_up=2, mode="triangular2"),
    "one's own": Halving,
}
FAULTY: dict[str, Callable[[Optimizer], Any]] = {
    "plateau": schedulers.ReduceLROnPlateau,
    "counting": counting,
    "by position": lambda o: schedulers.LambdaLR(o, [lambda _, i=i: 0.5**i for i in range(len(o.param_groups))]),
    "a list": lambda o: [schedulers.StepLR(o, 1)],
}


class Nested(Optimizer):
    def __init__(self, named: Named) -> None:
        super().__init__(named, {})
        self.inner = [torch.optim.SGD([p], lr=0.02 if p.ndim > 1 else 0.01) for _, p in named]

    def step(self) -> None:
        for optimizer in self.inner:
            optimizer.step()


def two_groups(named: Named, keep_empty: bool = True) -> Optimizer:
    groups = [
        {"params": [p for _, p in named if p.ndim > 1], "lr": 0.02},
        {"params": [p for _, p in named if p.ndim <= 1], "lr": 0.01},
    ]
    return torch.optim.SGD([group for group in groups if keep_empty or group["params"]], momentum=0.5)


OPTIMIZERS: dict[str, Callable[[Named], Optimizer]] = {
    "two groups": two_groups,
    "no empty groups": partial(two_groups, keep_empty=False),
    "by layer": lambda named: torch.optim.SGD(named, lr=0.01 if named[0][0].startswith("0.") else 0.0),
    "nested": Nested,
    "one tensor as the rate": partial(torch.optim.Adam, lr=torch.tensor(0.01)),
}


def job(scheduler: str = "", optimizer: str = "two groups", learning_rate: bool = False, steps: int = 12) -> Job:
    rows = torch.randn(9, 2, 3, generator=torch.Generator().manual_seed(0))
    return Job(
        layers=seeded([partial(nn.Linear, 3, 3), nn.Tanh, partial(nn.LayerNorm, 3), partial(nn.Linear, 3, 3)]),
        dataset=[(x, y) for x, y in rows],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=OPTIMIZERS[optimizer],
        learning_rate=(lambda _: 0.01) if learning_rate else None,
        lr_scheduler=(SOUND | FAULTY).get(scheduler),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        tied=[[(0, "weight"), (3, "weight")]],
        shuffle=False,
    )
