"""A small job with two parameter groups, under each kind of learning-rate scheduler."""

import itertools
from collections import deque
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
from unbroken.preflight.checks import all_rates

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


class Drops(schedulers.LRScheduler):
    """Takes each milestone out of the container that it was given."""

    def __init__(self, optimizer: Optimizer, milestones: Any) -> None:
        self.milestones = milestones
        super().__init__(optimizer)

    def get_lr(self) -> list[float]:
        if due := any(self.last_epoch == milestone for milestone in self.milestones):
            self.milestones.remove(self.last_epoch)
            self.factor = 0.5 ** (1 + len(self.milestones))
        return [group["lr"] * (self.factor if due else 1) for group in self.optimizer.param_groups]


class Phases(schedulers.LRScheduler):
    """Keeps its state where no checkpoint can hold it."""

    def __init__(self, optimizer: Optimizer, at: int) -> None:
        self.at, self.factors, self.scale, self.later = at, iter([0.5, 0.9, 0.7]), numpy.ones(1), None
        super().__init__(optimizer)

    def step(self) -> None:
        super().step()
        if self.later:
            self.later.step()
        elif self.last_epoch == self.at:
            self.later = schedulers.StepLR(self.optimizer, 2, 0.9)

    def get_lr(self) -> list[float]:
        if self.last_epoch >= self.at:
            self.scale *= next(self.factors, 1)
        return [rate * self.scale.item() for rate in self.base_lrs]


def freezing(optimizer: Optimizer, at: int) -> schedulers.LRScheduler:
    groups = range(len(optimizer.param_groups))
    return schedulers.LambdaLR(optimizer, [lambda step, i=i: float(step < at * (i + 1)) for i in groups])


def late(at: int) -> dict[str, Callable[[Optimizer], Any]]:
    """Schedulers that do nothing before step `at`."""
    shared, popped = [at, at + 6], [at]

    def pops(step: int) -> float:
        return popped.pop() / at / 2 if popped and step >= at else 1

    def pops_once(step: int) -> float:
        return popped.pop() / at / 2 if popped and step == at + 1 else 1

    def pops_by_digits(step: int) -> float:
        return popped.pop() / at / 2 if popped and str(step) == f"{at + 5}" else 1

    phases = [0]

    def by_phase(step: int) -> float:
        """Sound, but only if it is not asked two phases ahead."""
        phases[0] = min(phases[0] + 1, len(str(step)) + step // 3)
        return 1 / phases[0]

    def remembers(optimizer: Optimizer) -> schedulers.LRScheduler:
        def factor(step: int) -> float:
            SEEN[optimizer] = SEEN.get(optimizer, False) or step == at
            return 0.5 if SEEN[optimizer] else 1

        return schedulers.LambdaLR(optimizer, factor)

    def spikes(optimizer: Optimizer) -> schedulers.LRScheduler:
        groups = range(len(optimizer.param_groups))
        return schedulers.LambdaLR(optimizer, [lambda step, i=i: 1 + (step == at * (i + 1)) for i in groups])

    return {
        "a closure, once": lambda o: schedulers.MultiplicativeLR(o, pops_once),
        "a closure, by the digits": lambda o: schedulers.MultiplicativeLR(o, pops_by_digits),
        "a shared phase": lambda o: schedulers.LambdaLR(o, by_phase),
        "a flag in a global": remembers,
        "spikes": spikes,
        "freezing": partial(freezing, at=at),
        "a shared list": lambda o: Drops(o, shared),
        "a deque": lambda o: Drops(o, deque(shared)),
        "phases": partial(Phases, at=at),
        "a shared closure": lambda o: schedulers.MultiplicativeLR(o, pops),
    }


def counting(optimizer: Optimizer) -> schedulers.LRScheduler:
    calls = itertools.count(1)
    return schedulers.LambdaLR(optimizer, lambda _: 1 / next(calls))


COUNTERS: list[Any] = []
SEEN: dict[Optimizer, bool] = {}


def counting_in_a_global(optimizer: Optimizer) -> schedulers.LRScheduler:
    place = len(COUNTERS)
    COUNTERS.append(itertools.count(1))
    return schedulers.LambdaLR(optimizer, lambda _: 1 / next(COUNTERS[place]))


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
    "counting by itself": counting,
    "counting in a chain": lambda o: schedulers.ChainedScheduler([counting(o), schedulers.ExponentialLR(o, 0.9)]),
}
FAULTY: dict[str, Callable[[Optimizer], Any]] = {
    "plateau": schedulers.ReduceLROnPlateau,
    "counting": counting_in_a_global,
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
    "a group each": lambda named: torch.optim.SGD([{"params": [p]} for _, p in named], lr=0.01),
    "nested": Nested,
    "one tensor as the rate": partial(torch.optim.Adam, lr=torch.tensor(0.01)),
}


def job(
    scheduler: str = "",
    optimizer: str = "two groups",
    learning_rate: bool = False,
    steps: int = 12,
    at: int = 2,
    table: int = 0,
    per_layer: bool = False,
) -> Job:
    if table:
        all_rates._MAX_STEPS = table
    rows = torch.randn(9, 2, 3, generator=torch.Generator().manual_seed(0))
    return Job(
        layers=seeded([partial(nn.Linear, 3, 3), nn.Tanh, partial(nn.LayerNorm, 3), partial(nn.Linear, 3, 3)]),
        dataset=[(x, y) for x, y in rows],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=OPTIMIZERS[optimizer],
        learning_rate=(lambda _: 0.01) if learning_rate else None,
        lr_scheduler=(SOUND | FAULTY | late(at)).get(scheduler),
        per_layer=per_layer,
        global_batch=4,
        micro_batch=2,
        steps=steps,
        tied=[[(0, "weight"), (3, "weight")]],
        shuffle=False,
    )
